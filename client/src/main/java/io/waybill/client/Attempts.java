package io.waybill.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.waybill.client.transport.Answer;
import io.waybill.client.transport.Call;
import io.waybill.client.transport.Sender;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import io.waybill.protocol.Problem;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.ErrorHandlers;
import org.apache.iceberg.rest.ResourcePaths;
import org.jspecify.annotations.Nullable;

/**
 * The chain of keys that one commit's attempts use.
 *
 * <p>The catalog decides each key once, refusals included, so a rebuild needs another key. Attempt 0 uses the commit's
 * key and attempt n one derived from it. Attempt n + 1 is sent only after attempt n is known to be refused. So everyone
 * who holds the key walks the same chain, only its last link can have landed, and only its first undecided link, the
 * open one, can be on its way.
 */
final class Attempts {
    private final Supplier<UUID> key;

    /** Makes this holder's withdrawals differ from another's, which would otherwise be replayed as its own. */
    private final String holder = UUID.randomUUID().toString();

    /** What was sent under the open link's key, and got no answer. */
    private final Set<Call> unanswered = new HashSet<>();

    private int open;
    private boolean openIsOwn;
    private boolean knowsEnd;
    private boolean withdrawn;
    private @Nullable Outcome refusal;
    private JsonNode lastLookUp = MissingNode.getInstance();

    /** @param isNew whether nothing can have been sent under the key yet */
    Attempts(Supplier<UUID> key, boolean isNew) {
        this.key = key;
        knowsEnd = isNew;
    }

    String holder() {
        return holder;
    }

    /**
     * A transaction on no table, which the catalog refuses. The refusal takes the key from any request on its way.
     *
     * @param refusal what the key is to say from now on
     */
    Call withdrawal(Outcome.Kind refusal) {
        return Call.post(
                ResourcePaths.forCatalogProperties(Map.of()).commitTransaction(),
                "{\"table-changes\":[],\"holder\":\"%s\",\"already-committed\":%s,\"cannot-tell\":%s}"
                        .formatted(holder, refusal != Outcome.Kind.REFUSED, refusal == Outcome.Kind.CANNOT_TELL),
                null);
    }

    /** @param sentBefore whether the open link's key may have been sent already */
    Answer send(Sender sender, Call call, boolean sentBefore) {
        unanswered.add(call);
        Answer answer = sender.send(call.with(Map.of(Headers.KEY, openKey())), sentBefore);
        unanswered.remove(call);
        openIsOwn |= answer.header(Headers.REPLAYED) != null && !answer.is(Problem.KEY_REUSED);
        return answer;
    }

    /** The open link is known to be refused. */
    void pass(Outcome refused) {
        open++;
        openIsOwn = false;
        unanswered.clear();
        // That files of the commit may be live is worth more than why a later attempt failed.
        if (refusal == null || !refusal.keepsFiles() || refused.kind() == Outcome.Kind.DUPLICATE) {
            refusal = refused;
        }
    }

    boolean hasRefusals() {
        return refusal != null;
    }

    /** Whether another holder has had the key refused for good since this one began. It may be deleting the files. */
    boolean isWithdrawn() {
        return withdrawn;
    }

    /** The catalog's description of the link that was looked up last. */
    JsonNode lastLookUp() {
        return lastLookUp;
    }

    /** Passes every refusal, and returns what comes after them: a landing, an expired key or an unseen one. */
    Outcome follow(Sender sender) {
        Outcome outcome = lookUp(sender);
        while (outcome.isRefusal()) {
            passLookedUp(sender, outcome);
            outcome = lookUp(sender);
        }
        knowsEnd = true;
        return outcome;
    }

    /**
     * Decides the open link, so that no attempt that was sent before can land afterwards. Never {@code UNSEEN}.
     *
     * @param closing a request that changes nothing
     */
    Outcome settle(Sender sender, Call closing) {
        Outcome end = follow(sender);
        if (end.kind() != Outcome.Kind.UNSEEN) {
            return end;
        }
        Answer answer = send(sender, closing, false);
        end = lookUp(sender);
        if (end.kind() == Outcome.Kind.UNSEEN) {
            throw new RESTException("The catalog did not settle key %s: %s", key.get(), answer.text());
        }
        if (!end.isRefusal()) {
            return end;
        }
        Outcome earlier = refusal;
        passLookedUp(sender, end);
        if (answer.is(Problem.KEY_REUSED)) {
            // Another request came first, and its sender may have gone on to the next link.
            return settle(sender, closing);
        }
        refusal = earlier != null && !end.keepsFiles() ? earlier : end;
        return refusal;
    }

    /** A twin that lost a race goes on, and so may we. Any other refusal of another holder's was final. */
    private void passLookedUp(Sender sender, Outcome refused) {
        boolean isFinal = lastLookUp.path("status").asInt() != Problem.CONFLICT.status();
        if (knowsEnd && isFinal && !withdrawn) {
            // The link is decided, so sending again only tells whose request it was.
            for (Call call : List.copyOf(unanswered)) {
                if (!openIsOwn) {
                    send(sender, call, false);
                }
            }
            withdrawn = !openIsOwn;
        }
        pass(refused);
    }

    private Outcome lookUp(Sender sender) {
        Answer answer = sender.send(Call.get("v1/keys/" + openKey() + "?own=true", null));
        lastLookUp = answer.orThrow(ErrorHandlers.defaultErrorHandler()).json();
        return Outcome.of(lastLookUp);
    }

    /** Derived keys keep the commit's time, so the whole chain grows too old together. Saved keys rely on this rule. */
    private String openKey() {
        if (open == 0) {
            return key.get().toString();
        }
        UUID hash = UUID.nameUUIDFromBytes((key.get() + "/" + open).getBytes(UTF_8));
        return Keys.of(
                        Keys.mintedAtMillis(key.get()),
                        hash.getMostSignificantBits(),
                        hash.getLeastSignificantBits() << 2)
                .toString();
    }
}
