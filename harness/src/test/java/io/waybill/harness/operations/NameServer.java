package io.waybill.harness.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A DNS server on loopback, which goes by a name's first label. */
final class NameServer implements AutoCloseable {
    private static final int DNS_HEADER = 12;

    interface Hosts {
        @Nullable
        InetAddress find(String label) throws IOException;
    }

    private final DatagramSocket dns = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"));
    private final Hosts hosts;

    NameServer(Hosts hosts) throws IOException {
        this.hosts = hosts;
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    answerQuery();
                }
            } catch (IOException _) {
                // It was closed.
            }
        });
    }

    String address() {
        return "127.0.0.1:" + dns.getLocalPort();
    }

    @Override
    public void close() {
        dns.close();
    }

    /** RFC 1035, section 4.1. */
    private void answerQuery() throws IOException {
        byte[] bytes = new byte[512];
        var packet = new DatagramPacket(bytes, bytes.length);
        dns.receive(packet);
        int endOfName = DNS_HEADER;
        while (bytes[endOfName] != 0) {
            endOfName += bytes[endOfName] + 1;
        }
        ByteBuffer message = ByteBuffer.wrap(bytes).position(endOfName + 5);
        InetAddress found = message.getShort(endOfName + 1) == 1
                ? hosts.find(new String(bytes, DNS_HEADER + 1, bytes[DNS_HEADER], US_ASCII))
                : null;
        message.putShort(2, (short) 0x8180)
                .putShort(6, (short) (found != null ? 1 : 0))
                .putInt(8, 0);
        if (found != null) {
            // The question's name, type A and class IN, a second to live, and four bytes.
            message.putShort((short) 0xc00c).putInt(0x0001_0001).putInt(1).putShort((short) 4);
            message.put(found.getAddress());
        }
        dns.send(new DatagramPacket(bytes, message.position(), packet.getSocketAddress()));
    }
}
