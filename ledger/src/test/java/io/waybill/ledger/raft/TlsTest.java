package io.waybill.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.guard.Survey;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    @TempDir
    Path root;

    @Test
    void onlyNodesWithTheAuthoritysCertificateTakePart() throws Exception {
        KeyStore ours = selfSigned("ours");
        KeyStore other = selfSigned("other");
        Supplier<MutualTls> member = tls(ours, ours);
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.tuning = config -> config.tls(member);
            cluster.startAll().write("n3", "row");
            cluster.assertReplicasAgree();

            Supplier<MutualTls> stranger = tls(other, ours);
            Supplier<MutualTls> suspicious = tls(ours, other);
            for (Supplier<MutualTls> refused : Arrays.asList(suspicious, stranger, null)) {
                cluster.stop("n3");
                RaftConfig config = cluster.config("n3").tls(refused);
                try (Network network = new Network(config, () -> 1)) {
                    assertThat(Survey.take(network, cluster.founders).profiles())
                            .isEmpty();
                }
                cluster.start("n3");
                cluster.awaitReady();
            }
        }
    }

    @Test
    void aNodeOnAnotherHostIsHeardOnceItIsAMemberEvenByOneThatMissedThat() throws Exception {
        KeyStore first = selfSigned("first");
        KeyStore later = selfSigned("later", "127.0.0.2");
        var own = Map.of("127.0.0.1", tls(first, first, later), "127.0.0.2", tls(later, first, later));
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.tuning = config -> config.tls(own.get(config.self().host()));
            cluster.place("n4", "127.0.0.2");
            cluster.place("n5", "127.0.0.2");
            cluster.startAll().write("n3", "first");
            RaftConfig outsider = cluster.config("n4");
            try (Network network = new Network(outsider, () -> 1)) {
                assertThatThrownBy(() -> network.call(cluster.member("n1"), Topic.PROFILE, new byte[0], 60_000)
                                .join())
                        .hasCauseInstanceOf(UnavailableException.class);
            }

            cluster.crash("n3");
            Membership membership = cluster.node("n1").membership();
            for (String id : List.of("n4", "n5")) {
                cluster.start(id);
                membership.add(cluster.member(id));
                membership.promote(id);
            }
            cluster.write("n4", "second");
            List.of("n1", "n2").forEach(cluster::awaitMarkOf);
            cluster.crash("n1", "n2");
            cluster.start("n3");

            cluster.write("n5", "third");
            assertThat(cluster.has("n3", "second")).isTrue();
        }
    }

    @Test
    void aRemovedFoundersCertificateIsRefused() throws Exception {
        KeyStore removed = selfSigned("removed");
        KeyStore heir = selfSigned("heir", "127.0.0.2");
        var own = Map.of("n1", tls(removed, removed, heir), "n2", tls(heir, removed, heir));
        try (TestCluster cluster = new TestCluster(root, 1)) {
            cluster.tuning = config -> config.tls(own.get(config.self().id()));
            cluster.place("n2", "127.0.0.2");
            cluster.startAll().start("n2");
            cluster.node("n1").membership().add(cluster.member("n2"));
            cluster.node("n1").membership().promote("n2");
            cluster.awaitReady().node("n2").membership().remove("n1");
            cluster.crash("n1");
            cluster.awaitReady().write("n2", "alone");

            try (Network network = new Network(cluster.config("n1"), () -> 1)) {
                assertThatThrownBy(network.call(cluster.member("n2"), Topic.PROFILE, new byte[0], 60_000)::join)
                        .hasCauseInstanceOf(UnavailableException.class);
            }
        }
    }

    private KeyStore selfSigned(String name) throws Exception {
        return selfSigned(name, "127.0.0.1");
    }

    private KeyStore selfSigned(String name, String address) throws Exception {
        Path file = root.resolve(name + ".p12");
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
        command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", name, "-dname", "CN=" + name));
        command.addAll(List.of("-ext", "san=ip:" + address, "-storepass", "secret", "-keystore", file.toString()));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        return KeyStore.getInstance(file.toFile(), "secret".toCharArray());
    }

    private static Supplier<MutualTls> tls(KeyStore own, KeyStore... authorities) throws Exception {
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(own, "secret".toCharArray());
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        for (KeyStore authority : authorities) {
            String name = authority.aliases().nextElement();
            trusted.setCertificateEntry(name, authority.getCertificate(name));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        MutualTls tls = MutualTls.of(keys, trust);
        return () -> tls;
    }
}
