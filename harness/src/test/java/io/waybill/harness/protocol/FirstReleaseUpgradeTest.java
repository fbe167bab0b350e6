package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FirstReleaseUpgradeTest extends UpgradeScenario {
    @Test
    @Fixture.From(Fixture.FIRST_RELEASE)
    void dataAndBackupsOpenWholeAndNoKeyThatItMayHaveDecidedIsTaken() throws Exception {
        upgradeAndRestore();
        assertThat(changeUnderANewKey()).isEqualTo(422);
        assertThat(change(admin())).isEqualTo(422);

        FixtureRunner.skip(Duration.ofMinutes(5));
        // A request without a key gets one that is dated by the ledger, whose time is a moment behind the client's.
        await().atMost(Duration.ofMinutes(5))
                .pollInterval(Duration.ofSeconds(1))
                .until(() -> changeUnderANewKey() == 200 && change(admin()) == 200);
        assertWhole();
    }

    private int changeUnderANewKey() {
        return change(admin().keyed(Rest.newKey()));
    }

    private static int change(Rest sender) {
        return sender.post("/v1/namespaces/private/properties", "{}").status();
    }
}
