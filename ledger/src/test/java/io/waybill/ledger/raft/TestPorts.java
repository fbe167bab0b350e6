package io.waybill.ledger.raft;

import com.google.common.collect.Range;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.stream.IntStream;

/**
 * Ports that nothing else takes while their node is down. They lie outside the range of outgoing connections, in a block
 * whose first port this JVM holds, so that other test JVMs pass it by.
 */
final class TestPorts {
    private static final int BLOCK = 100;
    private static final ServerSocket CLAIM = claimBlock();
    private static int given;

    private TestPorts() {}

    static synchronized int next() {
        for (int tries = 0; tries < BLOCK; tries++) {
            try (ServerSocket socket = bind(CLAIM.getLocalPort() + 1 + given++ % (BLOCK - 1))) {
                return socket.getLocalPort();
            } catch (IOException _) {
                // in use: try the next
            }
        }
        throw new IllegalStateException("No port is free after " + CLAIM.getLocalPort());
    }

    private static ServerSocket claimBlock() {
        Range<Integer> ephemeral = ephemeralRange();
        int[] firsts = IntStream.concat(IntStream.range(20_000, 65_000), IntStream.range(2000, 20_000))
                .filter(port -> port % BLOCK == 0 && !ephemeral.isConnected(Range.closed(port, port + BLOCK - 1)))
                .toArray();
        for (int first : firsts) {
            try {
                return bind(first);
            } catch (IOException _) {
                // another JVM's
            }
        }
        throw new IllegalStateException("No block of ports is free outside " + ephemeral);
    }

    private static ServerSocket bind(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    private static Range<Integer> ephemeralRange() {
        try (BufferedReader file = Files.newBufferedReader(Path.of("/proc/sys/net/ipv4/ip_local_port_range"));
                Scanner bounds = new Scanner(file)) {
            return Range.closed(bounds.nextInt(), bounds.nextInt());
        } catch (IOException _) {
            return Range.closed(32_768, 65_535); // which covers what other systems use
        }
    }
}
