package io.waybill.harness.operations;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;

/** Stands in for the cluster's DNS. It leads to each pod through a relay, which loses the reply to the first large request. */
final class PodNetwork implements AutoCloseable {
    /** The relays cannot read TLS, so they know that request by its size. */
    static final int LARGE = 50_000;

    private interface Task {
        void run() throws IOException;
    }

    private final int port;
    private final NameServer dns;
    private final Set<String> relayed = new HashSet<>();
    private final Set<Closeable> listeners = ConcurrentHashMap.newKeySet();
    private final AtomicReference<Socket> unanswered = new AtomicReference<>();

    PodNetwork(Map<String, Kubelet.Pod> pods, int port) throws IOException {
        this.port = port;
        this.dns = new NameServer(name -> {
            Kubelet.Pod pod = pods.get(name);
            return pod == null ? null : relayTo(pod.address());
        });
    }

    String nameserver() {
        return dns.address();
    }

    void cutTheUnansweredConnection() throws IOException {
        unanswered.get().close();
    }

    @Override
    public void close() throws IOException {
        dns.close();
        for (Closeable listener : listeners) {
            listener.close();
        }
    }

    private InetAddress relayTo(String pod) throws IOException {
        InetAddress address = InetAddress.ofLiteral(pod.replace("127.0.1.", "127.0.2."));
        if (relayed.add(pod)) {
            var listener = new ServerSocket(port, 0, address);
            listeners.add(listener);
            untilClosed(() -> {
                while (true) {
                    Socket client = listener.accept();
                    untilClosed(() -> relay(client, pod));
                }
            });
        }
        return address;
    }

    private void relay(Socket client, String pod) throws IOException {
        try (client;
                var node = new Socket(InetAddress.ofLiteral(pod), port)) {
            untilClosed(() -> copy(node, client, _ -> !client.equals(unanswered.get())));
            copy(client, node, total -> {
                if (total >= LARGE) {
                    unanswered.compareAndSet(null, client);
                }
                return true;
            });
        }
    }

    /** @param passes is told how many bytes have come so far */
    private static void copy(Socket from, Socket to, LongPredicate passes) throws IOException {
        try (to) {
            byte[] bytes = new byte[8192];
            long total = 0;
            for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
                total += count;
                if (passes.test(total)) {
                    to.getOutputStream().write(bytes, 0, count);
                }
            }
        }
    }

    private static void untilClosed(Task task) {
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } catch (IOException _) {
                // One of its sockets was closed.
            }
        });
    }
}
