package io.waybill.engines.shell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Runs the statements that arrive on standard input, each ended by {@link #END}. A reply, ended likewise, is
 * {@link #OK} and the rows, or else a stack trace. The process ends with its input, even in mid-statement.
 */
public final class Shell {
    public static final String END = "\0";
    public static final String OK = "+";

    private Shell() {}

    public interface Engine {
        List<? extends List<?>> run(String statement) throws Exception;
    }

    public static void serve(Engine engine) throws InterruptedException {
        PrintStream replies = new PrintStream(new FileOutputStream(FileDescriptor.out), false, UTF_8);
        BlockingQueue<String> statements = new ArrayBlockingQueue<>(1);
        Thread.ofPlatform().start(() -> {
            new Scanner(System.in, UTF_8).useDelimiter(END).forEachRemaining(statements::add);
            Runtime.getRuntime().halt(0);
        });
        while (true) {
            String statement = statements.take();
            try {
                replies.print(
                        OK + engine.run(statement).stream().map(Shell::render).collect(joining()));
            } catch (Exception | LinkageError e) {
                e.printStackTrace(replies);
            }
            replies.print(END);
            replies.flush();
        }
    }

    private static String render(List<?> row) {
        return row.stream().map(String::valueOf).collect(joining("|", "", "\n"));
    }
}
