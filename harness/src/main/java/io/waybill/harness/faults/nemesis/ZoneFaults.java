package io.waybill.harness.faults.nemesis;

import io.waybill.cli.LocalService;
import java.util.List;
import java.util.function.Consumer;

/** The loss of every node in one zone. It lasts until each node of the other zones has committed without them. */
final class ZoneFaults {
    private ZoneFaults() {}

    static void kill(Stage stage) {
        lose(stage, LocalService::kill, LocalService::start);
    }

    static void freeze(Stage stage) {
        lose(stage, LocalService::pause, LocalService::resume);
    }

    /** The zone's nodes still reach each other, their clients and storage. */
    static void partition(Stage stage) {
        List<LocalService> zone = stage.cluster.zoneAround(stage.victim());
        stage.split(zone);
        stage.withoutMajority(zone, () -> awaitCommitsWithout(stage, zone));
        stage.heal();
    }

    private static void lose(Stage stage, Consumer<LocalService> fault, Consumer<LocalService> end) {
        List<LocalService> zone = stage.cluster.zoneAround(stage.victim());
        zone.parallelStream().forEach(fault);
        awaitCommitsWithout(stage, zone);
        zone.forEach(end);
    }

    private static void awaitCommitsWithout(Stage stage, List<LocalService> zone) {
        stage.membersExcept(zone).forEach(stage::awaitCommit);
        stage.linger();
    }
}
