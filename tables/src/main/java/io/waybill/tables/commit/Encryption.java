package io.waybill.tables.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.TableProperties.ENCRYPTION_TABLE_KEY;

import com.google.common.collect.Sets;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.SnapshotInfo;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.encryption.EncryptedKey;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** The catalog holds no secret and decrypts nothing, but it sees to it that every encrypted snapshot keeps its keys. */
public final class Encryption {
    /** How Iceberg's AES GCM streams begin. */
    private static final byte[] STREAM_MAGIC = "AGS1".getBytes(UTF_8);

    /**
     * Lets confined writers commit snapshots that the catalog cannot read. It is off by default, since those could name
     * any table's files. Turn it on for an encrypted table whose writers are trusted. See
     * journal/bugs/A1-overwritten-manifests.md.
     */
    static final String TRUST_WRITERS = "waybill.unchecked-snapshots.enabled";

    private Encryption() {}

    static boolean trustsWriters(TableMetadata table) {
        return table.propertyAsBoolean(TRUST_WRITERS, false);
    }

    public static boolean isOn(Definition table) {
        return masterKey(table) != null;
    }

    /** Refuses a new snapshot that nobody could decrypt. */
    static void requireKey(Definition table, SnapshotInfo snapshot) {
        if (snapshot.keyId() != null && !(isOn(table) && keys(table).containsKey(snapshot.keyId()))) {
            throw Refusal.badRequest(
                    "Snapshot %d has a key-id, so the table needs the property %s and the encryption key %s"
                            .formatted(snapshot.id(), ENCRYPTION_TABLE_KEY, snapshot.keyId()));
        }
    }

    /**
     * Nothing in a snapshot with a key is checked. So a confined writer needs an admin's consent for one, and a list that
     * any reader could follow must not claim a key.
     */
    static void requireTrusted(Definition table, SnapshotInfo snapshot, Warehouse warehouse) {
        if (snapshot.keyId() == null) {
            return;
        }
        if (!trustsWriters(table.metadata())) {
            throw new Refusal(
                    Problem.FORBIDDEN,
                    "The catalog cannot see which files an encrypted snapshot names. Only an admin of the whole catalog may"
                            + " commit one, or let the table's writers do so by setting " + TRUST_WRITERS + "=true");
        }
        if (!Arrays.equals(warehouse.readStart(snapshot.manifestList(), STREAM_MAGIC.length), STREAM_MAGIC)) {
            throw new Refusal(
                    Problem.FORBIDDEN,
                    "Snapshot %d has a key-id, but its manifest list is not encrypted".formatted(snapshot.id()));
        }
    }

    /** Refuses updates, already in the draft, that change or take away a key that is in use. */
    static void requireKeysKept(Definition before, Draft draft, List<MetadataUpdate> updates) {
        if (isOn(before) && !Objects.equals(masterKey(before), masterKey(draft.definition()))) {
            throw Refusal.badRequest("The property " + ENCRYPTION_TABLE_KEY + " cannot be changed or removed");
        }
        Map<String, EncryptedKey> old = keys(before);
        Map<String, EncryptedKey> keys = keys(draft.definition());
        for (MetadataUpdate update : updates) {
            // Iceberg's builder would ignore the second key with one id.
            if (update instanceof MetadataUpdate.AddEncryptionKey add
                    && (differs(add.key(), old) || differs(add.key(), keys))) {
                throw Refusal.badRequest("The table has another encryption key with the id "
                        + add.key().keyId());
            }
        }
        Set<String> removed = Sets.difference(old.keySet(), keys.keySet());
        if (!removed.isEmpty()) {
            requireUnused(removed, keys, draft);
        }
    }

    private static void requireUnused(Set<String> removed, Map<String, EncryptedKey> keys, Draft draft) {
        for (EncryptedKey key : keys.values()) {
            if (removed.contains(key.encryptedById())) {
                throw inUse(key.encryptedById(), "key " + key.keyId());
            }
        }
        draft.list(ListKind.SNAPSHOTS).streamFrom(0).forEach(snapshot -> {
            String keyId = JsonUtil.parse(
                    new String(snapshot.json(), UTF_8),
                    json -> json.path("key-id").textValue());
            if (removed.contains(keyId)) {
                throw inUse(keyId, "snapshot " + snapshot.snapshotId());
            }
        });
    }

    private static Refusal inUse(String keyId, String user) {
        return Refusal.conflict("Cannot remove encryption key " + keyId + ": " + user + " needs it");
    }

    private static boolean differs(EncryptedKey key, Map<String, EncryptedKey> keys) {
        EncryptedKey known = keys.get(key.keyId());
        return known != null && !known.encryptedKeyMetadata().equals(key.encryptedKeyMetadata());
    }

    private static @Nullable String masterKey(Definition table) {
        return table.metadata().properties().get(ENCRYPTION_TABLE_KEY);
    }

    private static Map<String, EncryptedKey> keys(Definition table) {
        Map<String, EncryptedKey> keys = new HashMap<>();
        table.metadata().encryptionKeys().forEach(key -> keys.put(key.keyId(), key));
        return keys;
    }
}
