package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AbandonedReplaysTest extends OnOneTable {
    private final String key = catalog.newKey();
    private final Prepared commit = Prepared.append(table, file(table));

    @Test
    void anEarlierVersionIsNotFetchedForACallerThatHasGone() {
        call(Operation.COMMIT_TABLE, commit.request(), key, null);
        table.newAppend().appendFile(file(table)).commit();

        assertThat(sendAndHangUp().status()).isEqualTo(503);

        Reply awaited = call(Operation.COMMIT_TABLE, commit.request(), key, null);
        assertThat(TestCatalog.metadata(awaited).currentSnapshot().snapshotId())
                .isEqualTo(commit.snapshot().snapshotId());
    }

    /** Else one that takes longer than its caller waits would never land. */
    @Test
    void aCommitStillLandsThoughItsCallerHasGone() {
        sendAndHangUp();

        assertThat(catalog.load(NAME.name()).currentSnapshot().snapshotId())
                .isEqualTo(commit.snapshot().snapshotId());
    }

    private Reply sendAndHangUp() {
        Request request = catalog.request(
                Operation.COMMIT_TABLE,
                NAME.name(),
                commit.request().toString(),
                catalog.caller("impatient", key, null));
        request.abandoned().complete(null);
        return catalog.owner.handle(request);
    }
}
