package io.waybill.tables.commit;

import io.waybill.tables.Refusal;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.apache.iceberg.UpdateRequirement.AssertTableDoesNotExist;
import org.apache.iceberg.UpdateRequirement.AssertTableUUID;
import org.jspecify.annotations.Nullable;

/** What a writer asserts about a table. */
public record Requirements(List<UpdateRequirement> all, List<AssertRefSnapshotID> refs, boolean createsTable) {
    public static Requirements of(List<UpdateRequirement> all) {
        List<AssertRefSnapshotID> refs = new ArrayList<>(1);
        boolean createsTable = false;
        for (UpdateRequirement requirement : all) {
            createsTable |= requirement instanceof AssertTableDoesNotExist;
            if (requirement instanceof AssertRefSnapshotID ref) {
                refs.add(ref);
            }
        }
        return new Requirements(all, refs, createsTable);
    }

    @Nullable
    public String tableUuid() {
        for (UpdateRequirement requirement : all) {
            if (requirement instanceof AssertTableUUID assertion) {
                return assertion.uuid();
            }
        }
        return null;
    }

    /** Refuses unless all hold, apart from those on refs: these are returned if they fail, since a rebase may answer them. */
    public List<AssertRefSnapshotID> check(Draft draft) {
        for (UpdateRequirement requirement : all) {
            if (draft.isNew()
                    && !(requirement instanceof AssertTableDoesNotExist
                            || requirement instanceof AssertRefSnapshotID)) {
                throw Refusal.badRequest("A commit that creates a table can assert nothing about it");
            }
            if (!draft.isNew() && !(requirement instanceof AssertRefSnapshotID)) {
                Refusal.ifInvalid(() -> {
                    requirement.validate(draft.definition().metadata());
                    return requirement;
                });
            }
        }
        List<AssertRefSnapshotID> failed = new ArrayList<>();
        for (AssertRefSnapshotID ref : refs) {
            if (!Objects.equals(expected(ref), draft.headOf(ref.refName()))) {
                failed.add(ref);
            }
        }
        return failed;
    }

    static @Nullable Long expected(AssertRefSnapshotID assertion) {
        return SnapshotInfo.idOrNull(assertion.snapshotId());
    }

    /** Worded as Iceberg words it, since clients and people search for that. */
    public static Refusal failed(AssertRefSnapshotID assertion, Draft draft, String advice) {
        String name = assertion.refName();
        SnapshotRef ref = draft.refs().get(name);
        Long expected = expected(assertion);
        if (ref == null) {
            return Refusal.conflict("Requirement failed: branch or tag " + name + " is missing, expected " + expected);
        }
        String how = expected == null
                ? " was created concurrently"
                : " has changed: expected id " + expected + " != " + ref.snapshotId();
        return Refusal.lostRace("Requirement failed: " + (ref.isBranch() ? "branch " : "tag ") + name + how + advice);
    }
}
