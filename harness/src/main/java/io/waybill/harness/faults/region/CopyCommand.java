package io.waybill.harness.faults.region;

import io.waybill.blob.BlobService;
import io.waybill.cli.Arguments;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "replicate",
        showDefaultValues = true,
        description =
                "Copy buckets from one local blob service to another, late and out of order, until it is stopped.")
public final class CopyCommand implements Callable<Integer> {
    @Option(names = "--from", required = true, paramLabel = "URI", description = "The first blob service.")
    URI from = URI.create("");

    @Option(names = "--to", required = true, paramLabel = "URI", description = "The second.")
    URI to = URI.create("");

    @Option(names = "--bucket", required = true, paramLabel = "NAME=REPLICA", description = "A bucket to copy.")
    Map<String, String> buckets = new HashMap<>();

    @Option(
            names = "--lag",
            paramLabel = "SECONDS",
            converter = Arguments.NotNegative.class,
            description = "The longest that an object takes.")
    int lag = 5;

    @Override
    public Integer call() throws InterruptedException {
        try (var _ = new Copier(
                BlobService.clientProperties(from),
                BlobService.clientProperties(to),
                buckets,
                Copier.lagsUpTo(Duration.ofSeconds(lag), 1))) {
            new CountDownLatch(1).await();
        }
        return 0;
    }
}
