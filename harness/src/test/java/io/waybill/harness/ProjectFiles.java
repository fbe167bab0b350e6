package io.waybill.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The project's own files. It leaves out what builds and tests write, which changes while a test runs. */
final class ProjectFiles {
    private ProjectFiles() {}

    static List<Path> named(String pattern) throws IOException {
        return under(Path.of(".."), pattern);
    }

    private static List<Path> under(Path dir, String pattern) throws IOException {
        List<Path> found = new ArrayList<>();
        try (Stream<Path> children = Files.list(dir)) {
            for (Path child : children.toList()) {
                String name = child.getFileName().toString();
                if (name.matches(pattern)) {
                    found.add(child);
                } else if (Files.isDirectory(child) && !name.startsWith(".") && !name.equals("target")) {
                    found.addAll(under(child, pattern));
                }
            }
        }
        return found;
    }
}
