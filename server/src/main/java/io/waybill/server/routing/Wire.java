package io.waybill.server.routing;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Bytes;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Clearance;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Principal;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.memory.Content;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/** Requests, replies and pings between nodes. */
final class Wire {
    /** A node of another format is not live to this one, and is sent nothing. */
    private static final int FORMAT = 4;

    /** In place of the format, which is never zero. */
    private static final int PULL = 0;

    private static final int HANG_UP = 127;

    /** In place of the format for a request that starts with an {@link Offer}. */
    private static final int OFFER = 126;

    // How a reply's content is encoded.
    private static final int PLAIN = 0;
    private static final int GZIP = 1;
    private static final int GZIP_DELTA = 2;

    // The optional parts of a clearance.
    private static final int HAS_VISIBLE = 1;
    private static final int HAS_PROVISOS = 2;

    private Wire() {}

    /**
     * @param id by which the sender may {@linkplain HangUp hang up}
     * @param offer null unless the sender takes a {@link ReplyDelta}
     */
    record Forward(long id, Request request, @Nullable Offer offer) {}

    static byte[] pack(Forward forward) {
        Request request = forward.request;
        Caller caller = request.caller();
        Packer out = new Packer(512 + request.body().length);
        if (forward.offer != null) {
            forward.offer.pack(out.tag(OFFER));
        } else {
            out.tag(FORMAT);
        }
        out.fixed(forward.id).text(request.operation().name());
        out.number(request.namespace().length());
        for (String level : request.namespace().levels()) {
            out.text(level);
        }
        pack(out.text(request.name()), request.parameters());
        Principal principal = caller.principal();
        out.text(principal.name())
                .text(principal.id())
                .number(principal.secretMark())
                .text(caller.client());
        pack(out, caller.key());
        out.fixed(caller.spareKey().getMostSignificantBits());
        out.fixed(caller.spareKey().getLeastSignificantBits());
        pack(out, caller.rebase() == null ? null : caller.rebase().toString());
        pack(out, caller.clearance());
        return out.flag(request.relayed())
                .flag(request.redriven())
                .raw(request.body())
                .pack();
    }

    static Forward forward(byte[] packed) {
        boolean offers = packed[0] == OFFER;
        Unpacker in = offers ? new Unpacker(ByteBuffer.wrap(packed).position(1)) : open(packed);
        Offer offer = offers ? Offer.read(in) : null;
        long id = in.fixed();
        Operation operation = Operation.valueOf(in.text());
        String[] levels = new String[in.count()];
        for (int i = 0; i < levels.length; i++) {
            levels[i] = in.text();
        }
        String name = in.text();
        Map<String, String> parameters = map(in);
        Caller caller = new Caller(
                new Principal(in.text(), in.text(), in.number()),
                in.text(),
                in.flag() ? in.text() : null,
                new UUID(in.fixed(), in.fixed()),
                in.flag() ? Boolean.valueOf(in.text()) : null,
                clearance(in));
        boolean relayed = in.flag();
        boolean redriven = in.flag();
        return new Forward(
                id,
                new Request(
                        operation,
                        Namespace.of(levels),
                        name,
                        parameters,
                        in.rest(),
                        caller,
                        relayed,
                        redriven,
                        new CompletableFuture<>()),
                offer);
    }

    /** A large reply's content goes in the outbox, which then calls release, so that it holds up no small one. */
    static byte[] pack(Reply reply, @Nullable Offer offer, Outbox outbox, Runnable release) {
        Content content = reply.content();
        boolean isDelta =
                offer != null && reply.gzipped() && content.length() <= Outbox.PIECE_BYTES && ReplyDelta.suits(content);
        Packer out = new Packer(offer == null ? 128 : 2048)
                .number(reply.status())
                .tag(isDelta ? GZIP_DELTA : reply.gzipped() ? GZIP : PLAIN);
        pack(out, reply.headers());
        out.number(content.length());
        if (isDelta) {
            release.run();
            ReplyDelta.encode(content, requireNonNull(offer), out);
            return out.pack();
        }
        if (content.length() <= Outbox.PIECE_BYTES) {
            release.run();
            return Bytes.concat(out.pack(), content.bytes());
        }
        return out.fixed(outbox.keep(content.open(), release)).pack();
    }

    static Reply reply(byte[] packed, ReplyCache.@Nullable Held held, Peer owner) {
        Unpacker in = new Unpacker(packed);
        int status = in.count();
        int encoding = in.tag();
        Map<String, String> headers = map(in);
        long length = in.number();
        Content content = encoding == GZIP_DELTA
                ? Content.of(requireNonNull(held).complete(in, Math.toIntExact(length)))
                : length <= Outbox.PIECE_BYTES ? Content.of(in.rest()) : new RemoteContent(owner, in.fixed(), length);
        return new Reply(status, headers, content, encoding != PLAIN);
    }

    /** Asks for the next piece of a reply, or says that no more is wanted. */
    record Pull(long id, boolean wanted) {}

    static byte[] pack(Pull pull) {
        return new Packer().tag(PULL).fixed(pull.id).flag(pull.wanted).pack();
    }

    /** Null if the message is of another kind. */
    static @Nullable Pull pull(byte[] packed) {
        Unpacker in = new Unpacker(packed);
        return in.tag() == PULL ? new Pull(in.fixed(), in.flag()) : null;
    }

    /** Says that the caller of a forwarded request has gone. */
    record HangUp(long id) {}

    static byte[] pack(HangUp hangUp) {
        return new Packer().tag(HANG_UP).fixed(hangUp.id).pack();
    }

    /** Null if the message is of another kind. */
    static @Nullable HangUp hangUp(byte[] packed) {
        Unpacker in = new Unpacker(packed);
        return in.tag() == HANG_UP ? new HangUp(in.fixed()) : null;
    }

    static byte[] pack(Report report) {
        Load load = report.load();
        // The layout is that of 0.5.0, with its flag for one state. Nodes of 0.6.0 send a fullness of 0, and ignore
        // ours.
        boolean behind = report.state() == FailureDetector.State.BEHIND;
        return new Packer()
                .tag(FORMAT)
                .text((behind ? FailureDetector.State.WAITING : report.state()).name())
                .fixed(Double.doubleToLongBits(load.fullness()))
                .number(load.weight())
                .number(load.seconds())
                .number(load.delayNanos())
                .number(load.millicores())
                .flag(behind)
                .pack();
    }

    static Report report(byte[] packed) {
        Unpacker in = open(packed);
        FailureDetector.State state = FailureDetector.State.valueOf(in.text());
        double fullness = Double.longBitsToDouble(in.fixed());
        Load load = new Load(in.count(), in.count(), in.number(), in.count(), fullness);
        return new Report(in.flag() ? FailureDetector.State.BEHIND : state, load);
    }

    private static Unpacker open(byte[] packed) {
        Unpacker in = new Unpacker(packed);
        checkArgument(in.tag() == FORMAT, "The node speaks another format");
        return in;
    }

    private static void pack(Packer out, Clearance clearance) {
        out.number(clearance.basis().size());
        clearance.basis().forEach(rule -> out.bytes(rule.key()).bytes(rule.prefix()));
        pack(out.flag(clearance.confined()), clearance.denial());
        Set<String> visible = clearance.visible();
        out.flag(clearance.readable())
                .tag((visible == null ? 0 : HAS_VISIBLE) | (clearance.provisos().isEmpty() ? 0 : HAS_PROVISOS));
        if (visible != null) {
            out.number(visible.size());
            visible.forEach(out::text);
        }
        if (!clearance.provisos().isEmpty()) {
            out.number(clearance.provisos().size());
            clearance.provisos().forEach((path, proviso) -> {
                out.number(path.size());
                path.forEach(out::text);
                out.text(proviso.name());
            });
        }
    }

    private static Clearance clearance(Unpacker in) {
        List<Condition.StartsWith> basis = list(in, () -> new Condition.StartsWith(in.bytes(), in.bytes()));
        boolean confined = in.flag();
        String denial = in.flag() ? in.text() : null;
        boolean readable = in.flag();
        int parts = in.tag();
        Set<String> visible = (parts & HAS_VISIBLE) == 0 ? null : Set.copyOf(list(in, in::text));
        Map<List<String>, Clearance.Proviso> provisos = (parts & HAS_PROVISOS) == 0
                ? Map.of()
                : ImmutableMap.copyOf(list(
                        in, () -> Map.entry(list(in, in::text), Clearance.Proviso.valueOf(in.text()))));
        return new Clearance(basis, confined, denial, readable, visible, provisos);
    }

    private static <T> List<T> list(Unpacker in, Supplier<T> item) {
        List<T> items = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            items.add(item.get());
        }
        return items;
    }

    private static void pack(Packer out, @Nullable String text) {
        out.flag(text != null);
        if (text != null) {
            out.text(text);
        }
    }

    private static void pack(Packer out, Map<String, String> map) {
        out.number(map.size());
        map.forEach((key, value) -> out.text(key).text(value));
    }

    private static Map<String, String> map(Unpacker in) {
        Map<String, String> map = new HashMap<>();
        for (int left = in.count(); left > 0; left--) {
            map.put(in.text(), in.text());
        }
        return map;
    }
}
