package io.waybill.ledger.raft;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/** TLS for both ends of a connection between nodes. Each checks the other's certificate, and the caller its host too. */
public record MutualTls(SslContext client, SslContext server) {
    public static MutualTls of(KeyManagerFactory own, TrustManagerFactory authority) throws SSLException {
        return new MutualTls(
                SslContextBuilder.forClient()
                        .keyManager(own)
                        .trustManager(authority)
                        .endpointIdentificationAlgorithm("HTTPS")
                        .build(),
                SslContextBuilder.forServer(own)
                        .trustManager(authority)
                        .clientAuth(ClientAuth.REQUIRE)
                        .build());
    }

    /**
     * Connects the two ends in memory. That fails for whatever would make a peer with the same authority refuse this
     * node at that host: a key of another certificate, a broken chain, or a wrong name, use or date.
     */
    public void tryHandshake(String host) throws SSLException {
        SslHandler calling = client.newHandler(ByteBufAllocator.DEFAULT, host, 0);
        SslHandler listening = server.newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel caller = new EmbeddedChannel(calling);
        EmbeddedChannel listener = new EmbeddedChannel(listening);
        try {
            while (!caller.outboundMessages().isEmpty()) {
                deliver(caller, listener);
                deliver(listener, caller);
            }
            for (SslHandler end : List.of(calling, listening)) {
                if (!end.handshakeFuture().isSuccess()) {
                    throw new SSLException(
                            "The handshake did not finish",
                            end.handshakeFuture().cause());
                }
            }
        } catch (DecoderException e) {
            throw new SSLException(e);
        } finally {
            for (EmbeddedChannel end : List.of(caller, listener)) {
                var _ = end.close();
                end.releaseOutbound();
            }
        }
    }

    private static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
        while (!from.outboundMessages().isEmpty()) {
            to.writeInbound(from.outboundMessages().remove());
        }
    }
}
