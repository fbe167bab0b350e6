package io.waybill.ledger.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.waybill.ledger.Command;
import io.waybill.ledger.Command.Claim;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** Commands as they travel between nodes and lie in the log. */
public final class Commands {
    private static final int PLAIN = 1;
    private static final int DEFLATED = 2;
    private static final int USUAL_BYTES = 2 << 10;
    private static final int DEFLATE_FROM_BYTES = 16 << 10;

    private static final int STARTS_WITH = 1;
    private static final int ABSENT = 2;
    private static final int EMPTY = 3;
    private static final int PUT = 4;
    private static final int DELETE = 5;
    private static final int DELETE_RANGE = 6;
    private static final int NOTE = 7;
    private static final int APPEND = 8;
    private static final int ADD = 9;

    private Commands() {}

    /** Encodes a command, or throws IllegalArgumentException if it takes more than {@link Command#MAX_BYTES}. */
    public static byte[] encode(Command command) {
        Packer out = new Packer(USUAL_BYTES).tag(PLAIN);
        Claim claim = command.claim();
        out.flag(claim != null);
        if (claim != null) {
            out.fixed(claim.key().getMostSignificantBits()).fixed(claim.key().getLeastSignificantBits());
            out.fixed(claim.fingerprint()).bytes(claim.outcome());
        }
        out.number(command.conditions().size());
        command.conditions().forEach(condition -> write(condition, out));
        out.number(command.edits().size());
        command.edits().forEach(edit -> write(edit, out));
        byte[] plain = out.pack();
        checkArgument(
                plain.length <= Command.MAX_BYTES,
                "The change takes %s bytes, and the limit is %s",
                plain.length,
                Command.MAX_BYTES);
        return plain.length < DEFLATE_FROM_BYTES ? plain : deflate(plain);
    }

    /** About how much memory a command takes once it is decoded. A deflated one can be hundreds of times shorter. */
    public static int inflatedBytes(ByteBuffer command) {
        Unpacker in = new Unpacker(command.slice());
        return in.tag() == DEFLATED && in.hasMore() ? in.count() : command.remaining();
    }

    /** Decodes a command, leaving the buffer as it was. */
    public static Command decode(ByteBuffer bytes) {
        Unpacker in = new Unpacker(bytes.slice());
        int format = in.tag();
        return switch (format) {
            case PLAIN ->
                new Command(
                        in.flag() ? new Claim(new UUID(in.fixed(), in.fixed()), in.fixed(), in.bytes()) : null,
                        list(in, Commands::condition),
                        list(in, Commands::edit));
            case DEFLATED -> decode(inflate(in));
            default -> throw unknown("format", format);
        };
    }

    private static Packer write(Condition condition, Packer out) {
        return switch (condition) {
            case Condition.StartsWith(byte[] key, byte[] prefix) ->
                out.tag(STARTS_WITH).bytes(key).bytes(prefix);
            case Condition.Absent(byte[] key) -> out.tag(ABSENT).bytes(key);
            case Condition.Empty(byte[] from, byte[] to) ->
                out.tag(EMPTY).bytes(from).bytes(to);
        };
    }

    private static Packer write(Edit edit, Packer out) {
        return switch (edit) {
            case Edit.Put(byte[] key, byte[] value) -> out.tag(PUT).bytes(key).bytes(value);
            case Edit.Delete(byte[] key) -> out.tag(DELETE).bytes(key);
            case Edit.DeleteRange(byte[] from, byte[] to) ->
                out.tag(DELETE_RANGE).bytes(from).bytes(to);
            case Edit.Note(byte[] key, byte[] value) -> out.tag(NOTE).bytes(key).bytes(value);
            case Edit.Add(byte[] key, long amount) -> out.tag(ADD).bytes(key).fixed(amount);
            case Edit.Append(byte[] value) -> out.tag(APPEND).bytes(value);
        };
    }

    private static Condition condition(Unpacker in) {
        int kind = in.tag();
        return switch (kind) {
            case STARTS_WITH -> new Condition.StartsWith(in.bytes(), in.bytes());
            case ABSENT -> new Condition.Absent(in.bytes());
            case EMPTY -> new Condition.Empty(in.bytes(), in.bytes());
            default -> throw unknown("condition", kind);
        };
    }

    private static Edit edit(Unpacker in) {
        int kind = in.tag();
        return switch (kind) {
            case PUT -> new Edit.Put(in.bytes(), in.bytes());
            case DELETE -> new Edit.Delete(in.bytes());
            case DELETE_RANGE -> new Edit.DeleteRange(in.bytes(), in.bytes());
            case NOTE -> new Edit.Note(in.bytes(), in.bytes());
            case ADD -> new Edit.Add(in.bytes(), in.fixed());
            case APPEND -> new Edit.Append(in.bytes());
            default -> throw unknown("edit", kind);
        };
    }

    private static <T> List<T> list(Unpacker in, Function<Unpacker, T> element) {
        List<T> elements = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            elements.add(element.apply(in));
        }
        return elements;
    }

    /** The deflated form, or the plain one if that is no longer. */
    private static byte[] deflate(byte[] plain) {
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            ByteBuffer out = ByteBuffer.allocate(plain.length);
            out.put(new Packer().tag(DEFLATED).number(plain.length).pack());
            deflater.setInput(plain);
            deflater.finish();
            while (!deflater.finished() && out.hasRemaining()) {
                deflater.deflate(out);
            }
            return deflater.finished() ? new Unpacker(out.flip()).rest() : plain;
        }
    }

    private static ByteBuffer inflate(Unpacker in) {
        ByteBuffer plain = ByteBuffer.allocate(in.count());
        try (Inflater inflater = new Inflater()) {
            inflater.setInput(in.rest());
            inflater.inflate(plain);
            return plain.flip();
        } catch (DataFormatException e) {
            throw new IllegalStateException("A command in the log is corrupt", e);
        }
    }

    private static IllegalStateException unknown(String what, int number) {
        return new IllegalStateException(
                "A command in the log has %s %d, which this version of Waybill does not know".formatted(what, number));
    }
}
