package io.waybill.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Looks into the files of processes that are still running. */
public final class Disks {
    private Disks() {}

    /** The files below a directory that hold any of some ASCII texts. */
    public static List<Path> filesHolding(List<String> texts, Path directory) throws IOException {
        while (true) {
            try {
                return search(texts, directory);
            } catch (NoSuchFileException _) {
                // A store has moved that file's rows to another, which this search may have missed.
            }
        }
    }

    private static List<Path> search(List<String> texts, Path directory) throws IOException {
        List<Path> holders = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                if (texts.stream().anyMatch(Files.readString(file, ISO_8859_1)::contains)) {
                    holders.add(file);
                }
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return holders;
    }
}
