package io.waybill.tables.files;

import io.waybill.tables.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** In a warehouse that is a directory, a symbolic link gives a file a second name that no comparison of names can see. */
public final class Links {
    /** Java has no classes for these errors, which say that a name leads to no file. */
    private static final Pattern LEADS_NOWHERE =
            Pattern.compile("Not a directory|Too many levels of symbolic links|File name too long");

    private Links() {}

    /**
     * Refuses a name that leads through a link to another place in the warehouse. A root may be a link, and a link may lead
     * out, as to another disk, where the catalog deletes nothing.
     */
    static void requireOwnName(String location, List<String> roots) {
        String name = Locations.canonical(location);
        if (name.startsWith("/") && !ownName(name, roots).equals(name)) {
            throw Refusal.cannotTell(
                    location
                            + " leads through a symbolic link to a file elsewhere in the warehouse. Name the file without the link");
        }
    }

    /** The name in the warehouse of the place to which a path leads. It is the path itself unless that is refused. */
    static String ownName(String path, List<String> roots) {
        List<Path> names = ownNames(path, roots);
        return names.isEmpty() || names.contains(Path.of(path))
                ? path
                : names.getFirst().toString();
    }

    /** Whether every other name for a path's file would be refused, or traced back to this one. */
    static boolean isOnlyOwnName(String path, List<String> roots) {
        return ownNames(path, roots).equals(List.of(Path.of(path)));
    }

    private static List<Path> ownNames(String path, List<String> roots) {
        Path real = realPathOf(Path.of(path));
        return roots.stream()
                .map(Locations::canonical)
                .filter(root -> root.startsWith("/"))
                .map(Path::of)
                .<Path>mapMulti((root, names) -> {
                    Path realRoot = realPathOf(root);
                    if (real.startsWith(realRoot)) {
                        names.accept(root.resolve(realRoot.relativize(real)));
                    }
                })
                .distinct()
                .toList();
    }

    /** Follows links as far as the node may look. It cannot delete in a directory that is closed to it either. */
    public static Path realPathOf(Path path) {
        try {
            return path.toRealPath();
        } catch (NoSuchFileException | AccessDeniedException _) {
            Path parent = path.getParent();
            return parent == null ? path : realPathOf(parent).resolve(path.getFileName());
        } catch (IOException e) {
            if (e instanceof FileSystemException failure
                    && LEADS_NOWHERE
                            .matcher(String.valueOf(failure.getReason()))
                            .lookingAt()) {
                return path;
            }
            throw new StorageException(path.toString(), new UncheckedIOException(e));
        }
    }
}
