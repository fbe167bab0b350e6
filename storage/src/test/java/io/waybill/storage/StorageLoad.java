package io.waybill.storage;

import com.google.common.base.Stopwatch;
import io.waybill.blob.BlobService;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;

/** Measures a FileIO against a running blob service: rate, latency, and both processes' CPU for each request. */
final class StorageLoad {
    private final int requests = Integer.getInteger("requests", 100_000);
    private final int writers = Integer.getInteger("writers", 64);
    private final byte[] body = new byte[Integer.getInteger("bytes", 4096)];
    private ProcessHandle service = ProcessHandle.current();

    /** Takes the service's URI, its pid, and any FileIO properties as name=value. */
    void main(String[] args) throws Exception {
        service = ProcessHandle.of(Long.parseLong(args[1])).orElseThrow();
        Map<String, String> properties = new HashMap<>(BlobService.clientProperties(URI.create(args[0])));
        Stream.of(args).skip(2).map(pair -> pair.split("=", 2)).forEach(pair -> properties.put(pair[0], pair[1]));
        new Random(1).nextBytes(body);
        try (FileIO io = Storage.open("s3://load", properties)) {
            for (String pass : new String[] {"warm-up", "measured"}) {
                UUID run = UUID.randomUUID();
                String[] files = new String[requests];
                Arrays.setAll(
                        files, i -> "s3://load/freight/table-%d/metadata/%s-%d.avro".formatted(i % 30_000, run, i));
                measure(pass + " PUT", files, file -> FileIOContract.write(io, file, body));
                measure(pass + " GET", files, file -> FileIOContract.read(io, file));
                measure(pass + " HEAD", files, file -> io.newInputFile(file).exists());
                measure(pass + " DELETE", files, io::deleteFile);
            }
        }
    }

    private void measure(String name, String[] files, Consumer<String> request) throws Exception {
        long[] nanos = new long[requests];
        AtomicInteger next = new AtomicInteger();
        Runnable writer = () -> {
            for (int i = next.getAndIncrement(); i < requests; i = next.getAndIncrement()) {
                long start = System.nanoTime();
                request.accept(files[i]);
                nanos[i] = System.nanoTime() - start;
            }
        };
        long clientBefore = cpuMicros(ProcessHandle.current());
        long serviceBefore = cpuMicros(service);
        Stopwatch time = Stopwatch.createStarted();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<?> running :
                    Stream.generate(() -> threads.submit(writer)).limit(writers).toList()) {
                running.get();
            }
        }
        Arrays.sort(nanos);
        System.out.printf(
                "%-16s %7d/s  p50 %5.1f ms  p99 %5.1f ms  CPU a request: client %4d us, service %3d us%n",
                name,
                requests * 1000L / time.elapsed().toMillis(),
                nanos[requests / 2] / 1e6,
                nanos[(int) (requests * 0.99)] / 1e6,
                (cpuMicros(ProcessHandle.current()) - clientBefore) / requests,
                (cpuMicros(service) - serviceBefore) / requests);
    }

    private static long cpuMicros(ProcessHandle process) {
        return process.info().totalCpuDuration().map(Duration::toNanos).orElseThrow() / 1000;
    }
}
