package io.waybill.tables.commit.validation;

import io.waybill.tables.Invariant;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.memory.NoRoom;
import java.util.function.Supplier;

/** Where the owner cannot tell what Iceberg's retry would do, it answers with a conflict, and that retry decides. */
final class Doubt {
    private Doubt() {}

    static Refusal of(String why) {
        return Refusal.lostRace("Cannot rebase: " + why);
    }

    /** Reads and evaluates files. Iceberg's evaluators fail in many ways on odd statistics or a dropped column. */
    static <T> T unlessRead(Supplier<T> work) {
        try {
            return work.get();
        } catch (StorageException | Invariant.BrokenException e) {
            throw e;
        } catch (Refusal e) {
            throw e.isLostRace() ? e : of(e.reason());
        } catch (RuntimeException e) {
            throw of(e.toString());
        } catch (NoRoom e) {
            throw of(e.asRefusal().reason());
        }
    }
}
