package io.waybill.ledger.raft.net;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.net.InetAddresses;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.waybill.ledger.raft.MachineClock;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Closes a TLS connection unless the caller's certificate names the host of a member, at its first bytes and from then on. */
public final class MembersOnly extends ChannelInboundHandlerAdapter {
    /** Says whether any member's host passes a test. It must not block. */
    public interface Hosts {
        boolean anyMatch(Predicate<String> test);
    }

    private static final int DNS_NAME = 2;
    private static final int IP_ADDRESS = 7;

    /** Lets a node that removes itself hear the answer, and this node learn of a member that it has missed. */
    private static final Duration GRACE = Duration.ofSeconds(10);

    private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(1);

    private final Hosts hosts;
    private final Stopwatch sinceAdmitted;

    /** The grace is for calls and replication, which run in real time. */
    MembersOnly(Hosts hosts) {
        this(hosts, new Ticker() {
            @Override
            public long read() {
                return MachineClock.REAL_TIME.nanoTime();
            }
        });
    }

    MembersOnly(Hosts hosts, Ticker ticker) {
        this.hosts = hosts;
        this.sinceAdmitted = Stopwatch.createUnstarted(ticker);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (!wasAdmittedWithin(BETWEEN_CHECKS)
                && hosts.anyMatch(host -> callersNames(context).stream().anyMatch(name -> covers(name, host)))) {
            sinceAdmitted.reset().start();
        }

        if (wasAdmittedWithin(GRACE)) {
            context.fireChannelRead(bytes);
        } else {
            ReferenceCountUtil.release(bytes);
            context.fireExceptionCaught(new SecurityException(
                    "Its certificate is for " + callersNames(context) + ", and no member is there"));
        }
    }

    private boolean wasAdmittedWithin(Duration time) {
        return sinceAdmitted.isRunning() && sinceAdmitted.elapsed().compareTo(time) < 0;
    }

    /** No stricter than the check that a caller makes of the same certificate. */
    static boolean covers(String name, String host) {
        String bare = host.replaceAll("^\\[|]$|\\.$", "");
        if (InetAddresses.isInetAddress(bare)) {
            return InetAddresses.isInetAddress(name)
                    && InetAddresses.forString(name).equals(InetAddresses.forString(bare));
        }
        return bare.matches("(?i)" + Pattern.quote(name).replace("*", "\\E[^.]*\\Q"));
    }

    /** The common name counts only if there is no DNS name, and never for an address. */
    private static List<String> callersNames(ChannelHandlerContext context) {
        SslHandler tls = requireNonNull(context.pipeline().get(SslHandler.class));
        try {
            X509Certificate certificate =
                    (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
            Collection<List<?>> alternatives = requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
            List<String> names = new ArrayList<>(ofType(DNS_NAME, alternatives));
            if (names.isEmpty()) {
                new LdapName(certificate.getSubjectX500Principal().getName())
                        .getRdns().stream()
                                .filter(part -> part.getType().equalsIgnoreCase("CN"))
                                .forEach(part -> names.add(part.getValue().toString()));
            }
            names.removeIf(InetAddresses::isInetAddress);
            names.addAll(ofType(IP_ADDRESS, alternatives));
            return names;
        } catch (SSLPeerUnverifiedException | CertificateParsingException | InvalidNameException _) {
            return List.of();
        }
    }

    private static List<String> ofType(int type, Collection<List<?>> alternatives) {
        return alternatives.stream()
                .filter(name -> name.getFirst().equals(type))
                .map(name -> String.valueOf(name.get(1)))
                .toList();
    }
}
