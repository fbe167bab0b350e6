package io.waybill.harness.bench;

import java.time.LocalTime;
import java.time.ZoneId;

/** Progress goes to standard error, which leaves standard output to the report. */
final class Console {
    private Console() {}

    static void say(String line) {
        System.err.printf("%tT %s%n", LocalTime.now(ZoneId.systemDefault()), line);
    }
}
