package io.waybill.client.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundSizeTest {
    private static final int GROUPS = 8;

    @Test
    void roundsThatEachLoseAFewGroupsKeepTheirSize() {
        assertThat(afterTenRounds(RoundSize.FIRST, 3)).isEqualTo(RoundSize.FIRST);
    }

    @Test
    void roundsThatLoseMostGroupsShrinkToTheSmallestMerge() {
        assertThat(afterTenRounds(new RoundSize(200, 64), 5)).isEqualTo(new RoundSize(Plan.MIN_FILES_TO_MERGE, 1));
    }

    @Test
    void shortRoundsGrowAgainThoughEachHasAConflict() {
        assertThat(afterTenRounds(new RoundSize(Plan.MIN_FILES_TO_MERGE, 1), 1)).isEqualTo(RoundSize.FIRST);
    }

    private static RoundSize afterTenRounds(RoundSize first, int groupsLost) {
        RoundSize size = first;
        for (int round = 0; round < 10; round++) {
            size = size.next(GROUPS * size.groupFiles(), (GROUPS - groupsLost) * size.groupFiles(), false);
        }
        return size;
    }
}
