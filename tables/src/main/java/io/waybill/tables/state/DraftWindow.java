package io.waybill.tables.state;

import org.jspecify.annotations.Nullable;

/**
 * Decides a {@link Draft}'s {@link Window}. It starts at the oldest of three snapshots: the one that the rule's number reaches,
 * the first within the rule's age, and the oldest that a sink needs. Usually that is the last window less its front.
 */
final class DraftWindow {
    /** A sink that holds the window may retire with time alone, so it is looked at again this often. */
    private static final long SINK_CHECK_MILLIS = 3_600_000;

    /** However short the rule's age, loads of a table at rest make no more than a version a second. */
    private static final long MIN_LIFE_MILLIS = 1000;

    private final Draft draft;
    private WindowRule.Finder rules;
    private @Nullable Excerpt known;
    private boolean branchMovedBack;

    /** @param known the last excerpt that this node has had of the table */
    DraftWindow(Draft draft, @Nullable Excerpt known) {
        this.draft = draft;
        this.known = known;
        this.rules = _ -> draft.base().windowRule();
    }

    void findRuleBy(WindowRule.Finder finder) {
        rules = finder;
    }

    @Nullable
    WindowRule rule() {
        return rules.of(draft.definition());
    }

    /** After a rollback, a sink may look for an older commit than before. */
    void noteBranchMovedBack() {
        branchMovedBack = true;
    }

    /** The last excerpt that was chosen, for this version or one before it. */
    @Nullable
    Excerpt known() {
        return known;
    }

    /** The window of a version without a file: the base's, less what this version makes doubtful of its sinks. */
    Window carried(WindowRule rule) {
        Window last = draft.base().window();
        if (last == null) {
            return new Window(rule, 0, 0, Sinks.Hold.UNKNOWN);
        }
        // On format 3, a sink's first upsert needs history that the window may have passed.
        boolean mayReachBack = branchMovedBack
                || (draft.definition().formatVersion() >= 3
                        && draft.lastSerial() <= Sinks.MAX_STRETCH
                        && Sinks.commitIn(draft));
        Sinks.Hold sinks = mayReachBack ? Sinks.Hold.UNKNOWN : last.sinks();
        if (sinks.serial() != 0
                && (sinks.serial() <= draft.lastSerial() - Sinks.MAX_STRETCH
                        || draft.nowMillis() / SINK_CHECK_MILLIS != draft.base().filedAtMillis() / SINK_CHECK_MILLIS
                        || Sinks.commitIn(draft))) {
            sinks = new Sinks.Hold(sinks.from(), 0);
        }
        return new Window(rule, rule.equals(last.rule()) ? last.first() : 0, 0, sinks);
    }

    /** What a metadata file holds, of the version whose lists the draft has. */
    Excerpt choose(WindowRule rule, long version, long gappedAt) {
        Window last = carried(rule);
        Excerpt.Source source =
                new Excerpt.Source(version, gappedAt, draft::list, TableState.idsOf(draft.refs()), known);
        HistoryList candidates = candidates(source, last);
        long byCount = candidates.ordinalOfNewest(rule.size());
        Sinks.Hold sinks =
                byCount > last.sinks().from() && last.sinks().serial() == 0 ? Sinks.holdOn(draft) : last.sinks();
        long needed = Math.min(byCount, sinks.from());
        long first = candidates
                .streamFrom(candidates.ordinalOfNewest(WindowRule.MAX_SIZE))
                .takeWhile(entry -> entry.ordinal() < needed)
                .filter(entry -> isRecent(entry, rule))
                .mapToLong(Entry::ordinal)
                .findFirst()
                .orElse(needed);
        long staleAt = first < needed ? draft.timeMillis() + Math.max(rule.ageMillis(), MIN_LIFE_MILLIS) : 0;
        HistoryList snapshots = first >= candidates.firstOrdinalOr(first)
                ? candidates.from(first, version)
                : source.from(ListKind.SNAPSHOTS, first).inMemory();
        known = new Excerpt(source, new Window(rule, first, staleAt, sinks), snapshots);
        return known;
    }

    /** The newest snapshots, among which are all that the rule asks for. */
    private HistoryList candidates(Excerpt.Source source, Window last) {
        WindowRule rule = last.rule();
        Window near = source.known() == null ? null : source.known().window();
        long start = near != null && near.rule().equals(rule) ? near.first() : searchBack(rule, last.first());
        HistoryList found = source.from(ListKind.SNAPSHOTS, start);
        // An expiry may have taken some out of the last window.
        boolean suffices = found.size()
                >= Math.min(rule.size(), draft.list(ListKind.SNAPSHOTS).size());
        return (suffices ? found : source.from(ListKind.SNAPSHOTS, searchBack(rule, 0))).inMemory();
    }

    /** Rows cannot be read backwards, so this starts ever further back until it has enough, or comes to a floor. */
    private long searchBack(WindowRule rule, long floor) {
        HistoryList whole = draft.list(ListKind.SNAPSHOTS);
        for (long versions = 5L * rule.size() / 4 + 1; ; versions *= 2) {
            long from = Entry.firstOrdinalOf(Math.max(0, draft.base().version() - versions));
            if (from <= Math.max(floor, whole.firstOrdinalOr(from))) {
                return floor;
            }
            boolean startsRecently = whole.streamFrom(from).limit(1).anyMatch(entry -> isRecent(entry, rule));
            int enough = startsRecently ? WindowRule.MAX_SIZE : rule.size();
            if (versions >= enough && whole.streamFrom(from).limit(enough).count() == enough) {
                return from;
            }
        }
    }

    /** A snapshot that is dated far ahead holds nothing. */
    private boolean isRecent(Entry snapshot, WindowRule rule) {
        long age = draft.timeMillis() - snapshot.number("timestamp-ms");
        return Math.max(age, 0) < rule.ageMillis() && age >= -Draft.MAX_CLOCK_LEAD_MILLIS;
    }
}
