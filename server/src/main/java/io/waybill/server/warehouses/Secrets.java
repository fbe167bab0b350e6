package io.waybill.server.warehouses;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import com.nimbusds.jose.EncryptionMethod;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWEAlgorithm;
import com.nimbusds.jose.JWEHeader;
import com.nimbusds.jose.JWEObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.DirectDecrypter;
import com.nimbusds.jose.crypto.DirectEncrypter;
import io.waybill.catalog.warehouses.WarehouseRows;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.server.WarehouseSettings;
import java.text.ParseException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Encrypts warehouses' storage secrets, and the settings of mirrored catalogs, before they reach the log, and so the nodes' disks, backups and the archive. The keys are in
 * the nodes' settings alone. A secret is stored as a JWE, with AES-256-GCM and its key's fingerprint.
 */
public final class Secrets {
    private static final int FINGERPRINT_DIGITS = 16;

    /** By fingerprint. The first encrypts. */
    private final SequencedMap<String, byte[]> keys = new LinkedHashMap<>();

    /** @param settings long and random, so a fast hash is enough */
    public Secrets(List<String> settings) {
        for (String setting : settings) {
            var keyed = Hashing.hmacSha256(setting.getBytes(UTF_8));
            keys.put(
                    keyed.hashString("fingerprint", UTF_8).toString().substring(0, FINGERPRINT_DIGITS),
                    keyed.hashString("storage secrets", UTF_8).asBytes());
        }
    }

    /** Records which keys a member has, unless the rows say so already. It does not block. */
    public CompletableFuture<?> declare(Ledger ledger, String member) {
        byte[] own = String.join(",", keys.keySet()).getBytes(UTF_8);
        return Arrays.equals(own, declaredBy(member, ledger.rows()))
                ? completedFuture(null)
                : ledger.propose(
                        new Command(null, List.of(), List.of(new Edit.Put(WarehouseRows.keysOf(member), own))));
    }

    /** Refuses to go on if some member could not read what this node encrypts. */
    public void requireSharedBy(Set<String> members, Rows rows) {
        checkArgument(
                !keys.isEmpty(),
                "Secrets are stored encrypted. Give every node the same setting 'secrets.keys', of 32 or more random characters");
        List<String> lacking = members.stream()
                .filter(member -> !new String(declaredBy(member, rows), UTF_8)
                        .contains(keys.firstEntry().getKey()))
                .sorted()
                .toList();
        checkArgument(lacking.isEmpty(), "The members %s lack the first of this node's 'secrets.keys'", lacking);
    }

    /** Settings as the ledger holds them. */
    public Map<String, String> stored(Map<String, String> settings) {
        return withSecrets(settings, this::encrypt);
    }

    /** @throws IllegalArgumentException if this node lacks the key to one of the secrets */
    public Map<String, String> inTheClear(Map<String, String> stored) {
        return withSecrets(stored, this::decrypt);
    }

    private static Map<String, String> withSecrets(Map<String, String> settings, UnaryOperator<String> change) {
        Map<String, String> changed = new HashMap<>(settings);
        changed.replaceAll((name, value) -> WarehouseSettings.isSecret(name) ? change.apply(value) : value);
        return changed;
    }

    public String encrypt(String secret) {
        checkArgument(!keys.isEmpty(), "Secrets are stored encrypted, which needs the setting 'secrets.keys'");
        JWEObject sealed = new JWEObject(
                new JWEHeader.Builder(JWEAlgorithm.DIR, EncryptionMethod.A256GCM)
                        .keyID(keys.firstEntry().getKey())
                        .build(),
                new Payload(secret));
        try {
            sealed.encrypt(new DirectEncrypter(keys.firstEntry().getValue()));
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
        return sealed.serialize();
    }

    /** @throws IllegalArgumentException if this node lacks the key */
    public String decrypt(String stored) {
        try {
            JWEObject sealed = JWEObject.parse(stored);
            byte[] key = keys.get(sealed.getHeader().getKeyID());
            checkArgument(
                    key != null,
                    "The warehouse's secret was encrypted with a key that is not among this node's 'secrets.keys'."
                            + " Add that key, or set the secret again with `waybill warehouse alter`");
            sealed.decrypt(new DirectDecrypter(key));
            return sealed.getPayload().toString();
        } catch (ParseException | JOSEException e) {
            throw new IllegalStateException("A warehouse's stored secret is damaged", e);
        }
    }

    private static byte[] declaredBy(String member, Rows rows) {
        byte[] row = rows.get(WarehouseRows.keysOf(member));
        return row == null ? new byte[0] : row;
    }
}
