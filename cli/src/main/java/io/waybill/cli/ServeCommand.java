package io.waybill.cli;

import io.waybill.server.Node;
import io.waybill.server.NodeConfig;
import io.waybill.server.Seams;
import java.nio.file.Path;
import java.security.Security;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "serve", description = "Run one node until it is told to stop.")
final class ServeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's settings.")
    private Path config = Path.of("");

    @Override
    public Integer call() throws InterruptedException {
        forgetAddressesSoon();
        Node node = start();
        Runtime.getRuntime().addShutdownHook(new Thread(node::close, "stop"));
        new CountDownLatch(1).await();
        return 0;
    }

    /**
     * A peer may come back at another address, as a pod does. By default the JVM would call the old one for 30 s more, and
     * remember for 10 s that a name was unknown. It reads these properties once, at its first look-up.
     */
    private static void forgetAddressesSoon() {
        Security.setProperty("networkaddress.cache.ttl", "2");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }

    private Node start() {
        try {
            return Node.start(NodeConfig.load(config, System.getenv()), Seams.NONE);
        } catch (IllegalStateException e) {
            throw new Failure("The node cannot start. " + e.getMessage(), e);
        }
    }
}
