package io.waybill.harness.faults.nemesis;

import io.waybill.cli.Await;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalService;
import io.waybill.harness.http.Message;
import java.time.Duration;

/** What an operator does to the membership, in the middle of the load. */
final class MemberFaults {
    private MemberFaults() {}

    static void moveLeader(Stage stage) {
        moveLeaderTo(stage, stage.leaderFirst().getLast());
    }

    static void moveLeaderTo(Stage stage, LocalService node) {
        administer(stage, Message.post("/v1/admin/leader", "{\"id\": \"" + node.id() + "\"}"));
    }

    /** A new node serves without a vote, is promoted, and then an old one is removed while it still runs. */
    static void replace(Stage stage) {
        LocalService old = stage.victim();
        LocalService fresh = stage.cluster.addNodeBeside(old);
        stage.voters.add(fresh);
        stage.updateNetwork();
        stage.awaitCommit(fresh);
        administer(stage, Message.post("/v1/admin/members/" + fresh.id() + "/promote", "{}"));
        stage.linger();
        administer(stage, Message.of("DELETE", "/v1/admin/members/" + old.id()));
        stage.linger();
        stage.voters.remove(old);
        stage.updateNetwork();
        old.wipe();
    }

    /** Insists as an operator would, since a change is refused while the last one is settling. */
    private static void administer(Stage stage, Message message) {
        if (!Await.until(
                Duration.ofSeconds(60), () -> stage.network.settle(message).succeeded())) {
            throw new Failure(
                    message.name() + " failed: " + stage.network.settle(message).text());
        }
    }
}
