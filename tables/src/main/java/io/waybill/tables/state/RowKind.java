package io.waybill.tables.state;

import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;

/** The rows and notes that make up a table. A key is {@code t}, the table's id, the kind's tag, and a name within the kind. */
public enum RowKind {
    HEAD('h'),
    DEFINITION('d'),
    SCHEMA('c'),
    /** Where earlier metadata files are, for replays. */
    PAST_DIRECTORIES('o'),
    /** By version: the metadata file that a registered table came with, for replays. A note with no name: its {@link Originals}. */
    ADOPTED('b'),
    /** That another live table had its UUID or its lists when it was registered, or the id of a dropped one that had its UUID, or that none had. */
    COPY('B'),
    /** The file that it was registered from, and what it was like then. See {@link Descent}. */
    SOURCE('S'),
    /** Its {@link Arrival}, if it was registered. */
    ARRIVAL('V'),
    /** By slot: recent metadata files that left the log at a gap, for a purge. */
    UNLOGGED('u'),
    /** By ring and slot: who altered the table, and how. By ring alone: how many have been. See {@link Authorship}. */
    ALTERED('A'),
    REF('r'),
    /** Notes, by ref and perhaps a snapshot id: its {@link FormerHeads}. One row for a branch outlasts them. */
    FORMER_HEAD('R'),
    /** That the {@link HeadTag} is to come back once the table has a ref again. */
    HEAD_TAG_DUE('H'),
    SNAPSHOT('s'),
    SNAPSHOT_LOG('l'),
    /** By snapshot id: the last version that logged it, if that was long after it landed. */
    LOGGED_AGAIN('L'),
    METADATA_LOG('m'),
    STATISTICS('t'),
    PARTITION_STATISTICS('p'),
    /** By snapshot id: a row while the snapshot is kept, then a note. */
    LANDED('i'),
    /** By snapshot id, and as long as {@link #LANDED}: its {@link Origin}, unless that is plain. */
    ORIGIN('a'),
    /** By snapshot id: one that others may name as their parent after it has expired. */
    MISSING_PARENT('v'),
    /** By its first serial: where a line of {@link Ancestry} forked. With no name: the newest snapshot's line. */
    LINE('e'),
    /** By serial: that of the snapshot from which it was picked. See {@link CherryPicks}. */
    CHERRY_PICK('E'),
    /** By snapshot id: when it got one of the {@link Reprieves}. */
    REPRIEVE('G'),
    /** By {@link Run}: where it landed. A row while its snapshot is kept, then a note. */
    RUN('n'),
    /** By writer or query: where its highest number landed. */
    HIGHEST_RUN('y'),
    /** By writer, query or sink: the highest number that may have landed without a record. See {@link Runs}. */
    RUN_HORIZON('j'),
    /** Only read. By writer name: its last sequence number in the first storage format. */
    WRITER('w'),
    /** That the runs which the first storage format registered have been given records. */
    RUNS_RECOVERED('W'),
    /** Notes, by snapshot id: the files into which it rewrote recent ones. Without an id: that files went unseen. */
    REWRITE('z'),
    /** By stream: its last commit. By stream and branch: its last to each other branch. */
    STREAM('k'),
    /** By Flink sink: the highest checkpoint that may have landed without a record of any of its files. */
    UNWITNESSED('K'),
    /** Notes, by the hash of a file's path: which snapshots added and removed it. */
    FILE('f'),
    /** Notes: the table's censuses of live files. By a census's id, a part and a number: some of its files' hashes. */
    CENSUS('C'),
    /** By snapshot id: the catalog's manifests that this snapshot was the first to do without. */
    RETIRED('x'),
    /** The collector's: {@link Uncollected} snapshots, when their expiries were sighted, and remembered differences. */
    COLLECTOR('X'),
    /** By their keys: the table's rows in the index of directories. */
    FOOTPRINT('q'),
    /** Notes, by schema or spec: the last snapshot that used it when it was no longer the table's own. */
    LAST_USER('U'),
    /** The types that its columns have lost other than by a promotion. */
    FORMER_TYPES('T'),
    /** By partition spec: that a rewrite has moved rows out of it. Only nodes of 0.6.0 read it, during an upgrade. */
    LEFT_SPEC('M'),
    /** Neither read nor written. By partition spec: that release 0.5.0 saw it lose no rows. */
    INTACT_SPEC('I'),
    /** By an area's hash, or with no name for all: that files there may be spelled otherwise than its directories. */
    RESPELLED('N'),
    /** Its last run of upkeep, its pauses and its last erasure. */
    UPKEEP('P'),
    /** The id of the principal that created it. */
    CREATOR('O'),
    /** When the table lost its name, if it has. */
    DROPPED_AT('g');

    private final char tag;

    RowKind(char tag) {
        this.tag = tag;
    }

    /** The start of all of a table's keys. */
    public static Packer table(long tableId) {
        return KeyTag.TABLE.key().number(tableId);
    }

    public Packer of(long tableId) {
        return table(tableId).tag(tag);
    }

    /** Visits this kind's rows in order, giving each one's name. */
    public void forEach(Rows rows, long tableId, BiConsumer<Unpacker, byte[]> visitor) {
        int start = of(tableId).pack().length;
        rows.scan(of(tableId).pack(), of(tableId).packEnd(), (key, value) -> {
            visitor.accept(new Unpacker(ByteBuffer.wrap(key, start, key.length - start)), value);
            return true;
        });
    }
}
