package io.waybill.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.client.transport.Answer;
import io.waybill.client.transport.Call;
import io.waybill.client.transport.Sender;
import io.waybill.protocol.Problem;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.ErrorHandlers;
import org.apache.iceberg.rest.RESTUtil;

/**
 * The catalog's changes in the order in which they landed, as far as the caller may read them. It holds no position: the
 * caller keeps the cursor, and so can store it with its own work. Calls move to another node when one fails.
 */
public final class Events {
    private final Sender sender;
    private final String filter;

    /**
     * Some events, which never end inside a transaction.
     *
     * @param cursor where to go on, which moves past other tables' events even if there are none to show
     * @param more whether later events had landed already
     */
    public record Page(List<Event> events, String cursor, boolean more) {}

    Events(Sender sender, String filter) {
        this.sender = sender;
        this.filter = filter;
    }

    /** Only those of a namespace and of all below it. */
    public Events in(Namespace namespace) {
        return new Events(sender, "&namespace=" + RESTUtil.encodeString(String.join("\u001f", namespace.levels())));
    }

    /** Only those of whichever table or view has, gets or loses this name. */
    public Events of(TableIdentifier name) {
        return new Events(sender, in(name.namespace()).filter + "&name=" + RESTUtil.encodeString(name.name()));
    }

    /** The place after every change that has been acknowledged. */
    public String presentCursor() {
        return get("wait-ms=0").cursor();
    }

    /** The first events from a time on, of those that are still kept. */
    public Page since(Instant time) {
        return get("since-ms=" + time.toEpochMilli());
    }

    /**
     * The next events after a cursor. If there are none yet, it waits up to the given time for one.
     *
     * @throws CursorExpiredException if some of them are gone
     */
    public Page after(String cursor, Duration wait) {
        long began = System.nanoTime();
        Page page = new Page(List.of(), cursor, false);
        Duration left = wait;
        do {
            // A node that was silent for the whole timeout would be taken for dead.
            Duration once =
                    Collections.min(List.of(left, sender.policy().timeout().dividedBy(2)));
            page = get("after=" + RESTUtil.encodeString(page.cursor()) + "&wait-ms=" + once.toMillis());
            left = wait.minusNanos(System.nanoTime() - began);
        } while (page.events().isEmpty() && left.compareTo(Duration.ZERO) > 0);
        return page;
    }

    private Page get(String query) {
        Answer answer = sender.send(Call.get("v1/events?" + query + filter, null));
        if (answer.is(Problem.CURSOR_EXPIRED)) {
            throw new CursorExpiredException(answer.errorMessage());
        }
        JsonNode json = answer.orThrow(ErrorHandlers.defaultErrorHandler()).json();
        return new Page(
                Event.each(json.required("events"), Event::of),
                json.required("cursor").asText(),
                json.path("more").asBoolean());
    }
}
