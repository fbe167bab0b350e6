package io.waybill.tables.state;

import com.google.common.collect.Iterables;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The edits of one commit, seen on top of those of the undecided commits before it and of the ledger's rows. */
public final class Overlay {
    private final Rows committed;
    private final List<Edits> undecided;
    private final Edits own = new Edits();

    /** One commit's edits, the last for each key. */
    public static final class Edits {
        private final Map<Key, Edit> byKey = new LinkedHashMap<>();

        public Collection<Edit> all() {
            return byKey.values();
        }
    }

    /** It is hashed once, since a read looks for it in the edits of each of hundreds of undecided commits. */
    private static final class Key {
        private final boolean isNote;
        private final byte[] bytes;
        private final int hash;

        Key(boolean isNote, byte[] bytes) {
            this.isNote = isNote;
            this.bytes = bytes;
            this.hash = Arrays.hashCode(bytes);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key && isNote == key.isNote && Arrays.equals(bytes, key.bytes);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** @param undecided oldest first */
    public Overlay(Rows committed, List<Edits> undecided) {
        this.committed = committed;
        this.undecided = undecided;
    }

    /** The same rows without this commit's edits. */
    public Overlay before() {
        return new Overlay(committed, undecided);
    }

    public Edits edits() {
        return own;
    }

    public byte @Nullable [] get(byte[] key) {
        return switch (find(new Key(false, key))) {
            case null -> committed.get(key);
            case Edit.Put put -> put.value();
            default -> null;
        };
    }

    public byte @Nullable [] note(byte[] key) {
        return find(new Key(true, key)) instanceof Edit.Note note ? note.value() : committed.note(key);
    }

    /** Reads a value that is a row until it has {@linkplain #turnIntoNote a day left}, and a note from then on. */
    byte @Nullable [] rowOrNote(byte[] key) {
        byte[] row = get(key);
        return row != null ? row : note(key);
    }

    /** Turns a row into a note, which lapses in a day. Returns the row, or null if there was none. */
    byte @Nullable [] turnIntoNote(byte[] key) {
        byte[] row = get(key);
        if (row != null) {
            delete(key);
            putNote(key, row);
        }
        return row;
    }

    public void put(byte[] key, byte[] value) {
        own.byKey.put(new Key(false, key), new Edit.Put(key, value));
    }

    public void delete(byte[] key) {
        own.byKey.put(new Key(false, key), new Edit.Delete(key));
    }

    public void putNote(byte[] key, byte[] value) {
        own.byKey.put(new Key(true, key), new Edit.Note(key, value));
    }

    /** The keys in a range that are committed, and those that this commit or an undecided one puts. Deletions are not heeded. */
    void forEachKeyEverPut(Packer prefix, Consumer<byte[]> visitor) {
        scanKeysEverPut(prefix, key -> {
            visitor.accept(key);
            return true;
        });
    }

    /** The same, but it may stop once the visitor wants no more. */
    void scanKeysEverPut(Packer prefix, Predicate<byte[]> wantsMore) {
        byte[] from = prefix.pack();
        byte[] to = prefix.packEnd();
        committed.scan(from, to, (key, _) -> wantsMore.test(key));
        for (Edits edits : Iterables.concat(undecided, List.of(own))) {
            for (Edit edit : edits.all()) {
                if (edit instanceof Edit.Put put
                        && Arrays.compareUnsigned(from, put.key()) <= 0
                        && Arrays.compareUnsigned(put.key(), to) < 0
                        && !wantsMore.test(put.key())) {
                    return;
                }
            }
        }
    }

    private @Nullable Edit find(Key key) {
        Edit edit = own.byKey.get(key);
        for (int i = undecided.size() - 1; edit == null && i >= 0; i--) {
            edit = undecided.get(i).byKey.get(key);
        }
        return edit;
    }
}
