package io.waybill.harness.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class DemoTest {
    @Test
    void everyPromiseHolds() {
        StringWriter text = new StringWriter();
        PrintWriter out = new PrintWriter(text, true);

        int status = Main.commandLine(DemoCommand.class).setOut(out).setErr(out).execute("demo", "--seconds", "9");

        assertThat(text.toString()).contains("Killing the leader", "All promises held.");
        assertThat(status).isZero();
    }
}
