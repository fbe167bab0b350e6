package io.waybill.ledger.store;

import java.nio.file.Path;

/** Makes a closed store look as if the last release had written it. */
public final class EarlierFormat {
    private EarlierFormat() {}

    public static void give(Path store) {
        try (Database database = Database.open(store.resolve("current"), false)) {
            byte[] position = database.get(Space.POSITION, Position.KEY);
            position[0] = Position.FORMAT - 1;
            Batch batch = new Batch();
            batch.put(Space.POSITION, Position.KEY, position);
            database.write(batch);
            database.flush();
        }
    }
}
