package io.waybill.cli;

import com.google.common.collect.Range;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The hundred loopback ports of a local cluster. Nodes count from 1. */
public record Ports(int first) {
    public static final String HOST = "127.0.0.1";
    static final int MAX_NODES = 40;
    private static final int COUNT = 100;
    private static final List<ServerSocket> CLAIMS = new ArrayList<>();

    public Ports {
        if (first < 1 || first > 65536 - COUNT) {
            throw new Failure.Usage("The port must be from 1 to " + (65536 - COUNT) + ", not " + first + ".");
        }
    }

    /**
     * Finds a free hundred outside the ephemeral range, and holds one of them until this process ends, so that other
     * tests pass the block by even while its nodes are down.
     */
    public static synchronized Ports claimFree() {
        List<Ports> blocks = outside(ephemeralRange());
        for (int attempt = 0; attempt < 1000 && !blocks.isEmpty(); attempt++) {
            Ports ports = blocks.get(ThreadLocalRandom.current().nextInt(blocks.size()));
            try {
                CLAIMS.add(new ServerSocket(ports.first + 98, 1, InetAddress.ofLiteral(HOST)));
            } catch (IOException taken) {
                continue;
            }
            if (IntStream.range(0, COUNT).allMatch(offset -> offset == 98 || isFree(ports.first + offset))) {
                return ports;
            }
        }
        throw new Failure("No hundred ports in a row are free outside the machine's ephemeral range.");
    }

    /** An outgoing connection may take any ephemeral port, and so that of a node that is down. */
    static List<Ports> outside(Range<Integer> ephemeral) {
        return Stream.concat(blocks(10_000, 20_000), Stream.concat(blocks(2000, 10_000), blocks(20_000, 65_500)))
                .filter(ports -> !ephemeral.isConnected(Range.closed(ports.first, ports.first + COUNT - 1)))
                .limit(100)
                .toList();
    }

    private static Stream<Ports> blocks(int from, int until) {
        return IntStream.range(from / COUNT, until / COUNT).mapToObj(block -> new Ports(block * COUNT));
    }

    private static Range<Integer> ephemeralRange() {
        try (BufferedReader file = Files.newBufferedReader(Path.of("/proc/sys/net/ipv4/ip_local_port_range"));
                Scanner bounds = new Scanner(file)) {
            return Range.closed(bounds.nextInt(), bounds.nextInt());
        } catch (IOException _) {
            return Range.closed(32_768, 65_535); // which covers what other systems use
        }
    }

    public int http(int node) {
        return first + node - 1;
    }

    public int raft(int node) {
        return first + 50 + node - 1;
    }

    public int blob() {
        return first + 99;
    }

    /** One of ten ports, from 0, that the cluster leaves to proxies and the like. */
    public int spare(int index) {
        return first + MAX_NODES + index;
    }

    static void requireFree(int port, String user) {
        if (!isFree(port)) {
            throw new Failure("Port " + port + ", which " + user + " needs, is in use. Stop what is listening there,"
                    + " or start a cluster elsewhere with --port and a new --dir.");
        }
    }

    /** Binds without listening. A child that another thread is starting holds a copy of the socket for a moment. */
    private static boolean isFree(int port) {
        try (Socket probe = new Socket()) {
            probe.setReuseAddress(true);
            probe.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
