package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;

/**
 * One piece of an engine's work, under a name that outlives the engine's restart. It lands on a branch at most once.
 *
 * @param principal whose writer it is, or empty if it is anyone's
 */
public record Run(Kind kind, String principal, String name, long number) {
    /** Stored by ordinal. */
    public enum Kind {
        /** A writer's name and sequence number. */
        WRITER,
        /** A Spark query and its epoch. */
        SPARK,
        /** A Flink job and operator, and a hash of the checkpoint and its files. */
        FLINK
    }

    /** The NUL keeps it apart from the names that writers choose. */
    private static final String PART = "\0 (in part)";

    private static final String PIECE = "\0 (picked alone)";
    private static final String WHOLE = "\0 (made whole)";

    /** The run under which one file's landing is recorded. Its kind is the one whose records never lapse. */
    public static Run witness(long hash) {
        return new Run(Kind.FLINK, "", "", hash >>> 1);
    }

    static Run read(Unpacker in) {
        return readSeries(in).numbered(in.number());
    }

    static Run readSeries(Unpacker in) {
        return new Run(Kind.values()[in.tag()], in.text(), in.text(), 0);
    }

    Packer write(Packer out) {
        return writeSeries(out).number(number);
    }

    /** What it has in common with the other runs of its writer or stream. */
    Packer writeSeries(Packer out) {
        return out.tag(kind.ordinal()).text(principal).text(name);
    }

    /** Whether a higher number is a later run. */
    boolean rises() {
        return kind != Kind.FLINK;
    }

    public Run numbered(long other) {
        return new Run(kind, principal, name, other);
    }

    public Run of(String other) {
        return new Run(kind, other, name, number);
    }

    /**
     * The run under which the beginning of a writer's run of several snapshots is recorded. The run itself is recorded
     * only for its last snapshot, so a rollback into it leaves a branch with this one alone.
     */
    public Run part() {
        return new Run(kind, principal, name + PART, number);
    }

    /**
     * The run that is recorded beside a writer's where a cherry-pick brings the last of several snapshots. Nothing shows
     * whether the branch got all the others, so the run is neither done there nor made again.
     */
    public Run piece() {
        return new Run(kind, principal, name + PIECE, number);
    }

    /**
     * The run that is recorded beside a writer's where the writer itself made the last of several snapshots. Once that
     * snapshot has expired, nothing else tells it from an earlier release's cherry-pick, which has no {@link #piece}. It is
     * in no {@link Origin}, since every release gives a cherry-pick the runs of its source's.
     */
    public Run whole() {
        return new Run(kind, principal, name + WHOLE, number);
    }

    /** Whether it stands for some of a run's snapshots, as a {@link #part} or a {@link #piece}. */
    public boolean isPart() {
        return name.endsWith(PART) || name.endsWith(PIECE);
    }

    public String describe() {
        return switch (kind) {
            case WRITER ->
                "%s %d of writer %s"
                        .formatted(
                                isPart() ? "A part of sequence" : "Sequence",
                                number,
                                name.replace(PART, "").replace(PIECE, ""));
            case SPARK -> "Epoch %d of Spark query %s".formatted(number, name);
            case FLINK -> "This checkpoint of Flink sink " + name;
        };
    }
}
