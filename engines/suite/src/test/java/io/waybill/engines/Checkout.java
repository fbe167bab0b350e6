package io.waybill.engines;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The project's files, as the build has left them. */
public final class Checkout {
    private Checkout() {}

    static Path file(String path) {
        return Path.of("..", path).toAbsolutePath().normalize();
    }

    static Path clientJar() {
        return file("client/target/waybill-client-" + System.getProperty("waybill.version") + "-all.jar");
    }

    /** A new directory, which stays after the tests so that its logs can be read. */
    public static Path workDirectory(String name) throws IOException {
        return Files.createTempDirectory(Files.createDirectories(file("engines/suite/target/work")), name + "-");
    }
}
