package io.waybill.blob;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the blob service until it is killed. It needs no clean stop: every start is a recovery. */
@Command(
        name = "blob",
        description = "Serves a directory as S3, with no authentication.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
public final class BlobMain implements Callable<Integer> {
    @Option(names = "--dir", required = true, description = "Where the objects are kept.")
    private Path directory = Path.of("");

    @Option(names = "--port", required = true, description = "The port to listen on; 0 takes any.")
    private int port;

    @Option(names = "--host", description = "The address to listen on.")
    private String host = BlobService.LOOPBACK;

    @Option(names = "--event-loops", description = "Threads that serve requests.")
    private int eventLoops = BlobService.DEFAULT_EVENT_LOOPS;

    public static void main(String[] args) {
        int status = new CommandLine(new BlobMain()).execute(args);
        if (status != 0) {
            System.exit(status);
        }
    }

    @Override
    public Integer call() {
        try {
            System.out.println("Listening on "
                    + BlobService.start(directory, host, port, eventLoops).uri());
            return 0;
        } catch (IOException e) {
            System.err.println("The blob service cannot start. " + e.getMessage());
            return 1;
        }
    }
}
