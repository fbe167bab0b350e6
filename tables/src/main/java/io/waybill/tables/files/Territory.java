package io.waybill.tables.files;

import io.waybill.protocol.FileNames;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.LocationUtil;

/** The directories that belong to one table or view: its location, and those to which its properties send files. */
public final class Territory {
    private static final List<String> PATH_PROPERTIES =
            List.of("write.data.path", "write.metadata.path", "write.object-storage.path", "write.folder-storage.path");

    private final List<String> directories;

    public Territory(String location, Map<String, String> properties) {
        directories = Stream.concat(
                        Stream.of(location), PATH_PROPERTIES.stream().map(properties::get))
                .filter(path -> path != null && !path.isEmpty())
                .map(LocationUtil::stripTrailingSlash)
                .toList();
    }

    public static Territory of(TableMetadata table) {
        return new Territory(table.location(), table.properties());
    }

    public List<String> directories() {
        return directories;
    }

    public boolean contains(String location) {
        for (String directory : directories) {
            if (Locations.isUnder(directory, location)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Whether a path is spelled as writers spell it who start from these directories: from the first that holds it, or else
     * with the location's scheme. A file has only one such name.
     */
    public boolean isUsualSpelling(String path) {
        return path.equals(usualSpellingOf(path));
    }

    /** Whether the two agree on the usual spelling of every file. */
    public boolean spellsLike(Territory other) {
        return directories.equals(other.directories)
                || (scheme().equals(other.scheme())
                        && Stream.concat(directories.stream(), other.directories.stream())
                                .map(directory -> directory + "/")
                                .allMatch(path -> usualSpellingOf(path).equals(other.usualSpellingOf(path))));
    }

    private String usualSpellingOf(String path) {
        String identity = FileNames.identity(path);
        for (String directory : directories) {
            String start = FileNames.identity(directory);
            if (identity.startsWith(start) && identity.startsWith("/", start.length())) {
                return directory + identity.substring(start.length());
            }
        }
        return FileNames.spellings(path)
                .filter(name -> FileNames.schemeOf(name).equals(scheme()))
                .findFirst()
                .orElse(identity);
    }

    private String scheme() {
        return FileNames.schemeOf(directories.getFirst());
    }

    public void require(String location) {
        if (!contains(location)) {
            throw new Refusal(
                    Problem.FORBIDDEN,
                    "%s is outside %s. Only an admin of the whole catalog may name other locations"
                            .formatted(location, String.join(" and ", directories)));
        }
    }

    public void requireCovers(Territory other) {
        other.directories.forEach(directory -> require(directory + "/"));
    }
}
