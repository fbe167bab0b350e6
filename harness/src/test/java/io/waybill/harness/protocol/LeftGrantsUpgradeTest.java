package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The grants that 60f72f1d left on a name which it freed. */
class LeftGrantsUpgradeTest extends UpgradeScenario {
    /** Not an AssertionError, by which the scenario fails to set itself up. */
    static final class StillOpen extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @Test
    @ExpectedToFail(value = "60f72f1d marked no grant at a drop", withExceptions = StillOpen.class)
    void aNamespaceThatTheLastReleaseDroppedOpensNoLaterOne() throws Exception {
        fillOn(Release.at("60f72f1d"));
        String credential = succeed(admin().post("/v1/admin/principals", "{\"name\": \"team\"}"))
                .path("credential")
                .asText();
        String grant = "{\"principal\": \"team\", \"level\": \"read\", \"namespace\": [\"private\"]}";
        assertThat(admin().post("/v1/admin/grants", grant).status()).isLessThan(300);
        assertThat(admin().send("DELETE", "/v1/namespaces/private", "").status())
                .isEqualTo(204);

        cluster.close();
        cluster.start();
        succeed(admin().post("/v1/namespaces", "{\"namespace\": [\"private\"]}"));

        Rest team = Rest.at(cluster.uris().getFirst())
                .with("Authorization", "Bearer " + cluster.admin().logIn(credential));
        int status = team.get("/v1/namespaces/private").status();
        if (status == 200) {
            throw new StillOpen();
        }
        assertThat(status).isEqualTo(403);
    }
}
