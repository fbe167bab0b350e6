package io.waybill.ledger.raft.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.security.NoSuchAlgorithmException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class RemovedCallerTest {
    private boolean isMember = true;
    private long seconds;

    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return SECONDS.toNanos(seconds);
        }
    };

    @Test
    void anOpenConnectionEndsSoonAfterItsCallersRemoval() throws NoSuchAlgorithmException {
        SSLEngine tls = SSLContext.getDefault().createSSLEngine();
        tls.setUseClientMode(false);
        // Text passes the handler for TLS untouched.
        EmbeddedChannel connection = new EmbeddedChannel(new SslHandler(tls), new MembersOnly(_ -> isMember, ticker));
        connection.writeInbound("first");
        seconds += 3600;
        connection.writeInbound("remove me");

        isMember = false;
        seconds += 9;
        connection.writeInbound("last");
        seconds += 1;

        assertThatThrownBy(() -> connection.writeInbound("late")).isInstanceOf(SecurityException.class);
        assertThat(connection.inboundMessages()).containsExactly("first", "remove me", "last");
    }
}
