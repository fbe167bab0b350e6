package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.NonBlocking;
import io.waybill.ledger.Rows;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.Claims.Claim;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;

/**
 * A cluster's hold on a location that its {@link Epochs} do not cover, because its rows name it and not its settings. Every copy of those
 * rows names it too, so the location itself decides: it belongs to the cluster with the highest of its {@link Claims}. A node goes by
 * a recent listing of those, and asks only while the location is in use.
 *
 * <p>A cluster <em>inherits</em> the location, at once and unasked, only from clusters that it has already stopped: those whose last home it
 * has claimed in the same store, or that it was promoted over. Any other must be told to {@linkplain #adopt adopt} it, and then waits out the holder's
 * nodes. A drill needs no claim, since it changes nothing.
 */
public final class LocationClaim {
    private static final Duration LASTS = TakeoverFence.READS_LAST;
    private static final Duration RENEW_AFTER = LASTS.dividedBy(3);
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final long NOWHERE = 0;

    private final Ledger ledger;
    private final MarkStore folder;
    private final Site site;
    private final MachineClock clock;
    private final StorageLease lease;
    private final EarlyKeys earlyKeys;
    private CompletableFuture<Boolean> asking = completedFuture(false);
    private volatile boolean isLost;
    private volatile boolean hasSoughtOwn;

    /**
     * Where a cluster's leases ask.
     *
     * @param move how often that has changed
     * @param addresses any of them leads there. There are none while its nodes are in different places, since no one claim stops them all
     */
    public record Home(long move, List<Long> addresses) {}

    /** The location, as one node's settings lead to it. */
    public interface Site {
        Member self();

        /** That of its {@link Tenure}. */
        byte[] key();

        /** The addresses at which this cluster claims its epochs. */
        List<Long> homes();

        Home home(Ledger ledger);

        /** Whether the rows name one of those as its home, which is all that 0.6.0 went by. */
        boolean namesHome();

        /** Whether a mapping sends that name to another bucket. */
        boolean mapsHome();

        /** Whether it lies in the same store as the home. If an address leads to a copy of that store, both are copies. It may block. */
        boolean sharesStore();

        /** The id of the last cluster that had some rows without replacing the one before it, or empty. */
        String lastCopy(Rows rows);

        /** What to say if another cluster holds it. */
        String refusal();
    }

    /**
     * @param ledger the whole cluster's
     * @param folder the location's {@code _waybill}
     */
    public LocationClaim(Ledger ledger, MarkStore folder, Site site, MachineClock clock) {
        this.folder = folder;
        this.ledger = ledger;
        this.site = site;
        this.clock = clock;
        this.lease = new StorageLease(clock, this::ask);
        this.earlyKeys = new EarlyKeys(folder, site.self(), PATIENCE, ledger::presentMillis);
    }

    /** A ledger for the location's changes. It lists their {@link EarlyKeys} there, since an adopter does not have this cluster's home. */
    public Ledger noting(Ledger real) {
        return new ForwardingLedger(real) {
            @Override
            public CompletableFuture<Verdict> propose(Command command) {
                Command.Claim keyed = command.claim();
                return keyed == null ? super.propose(command) : earlyKeys.noting(keyed.key(), super.propose(command));
            }
        };
    }

    /** Whether no other cluster can have begun to serve the location. It never waits, so it may wrongly say no. */
    public boolean isCurrent() {
        if (lease.isYoungerThan(RENEW_AFTER)) {
            return !isLost;
        }
        var _ = renewal();
        return lease.isYoungerThan(LASTS) && !isLost;
    }

    /** Returns once that is so, or this cluster is a drill. */
    public void require() {
        require(false);
    }

    /** For what touches no file, and must work when the location is gone for good: if that is silent, its last word will do. */
    public void requireUnlessSilent() {
        require(true);
    }

    /** Whether the rows say that this cluster holds it. Storage is asked only if that is an {@linkplain #isOpenQuestion open question}. */
    public boolean isRecorded() {
        Tenure tenure = tenure();
        if (isUpToDate(ledger, tenure, site.home(ledger).move())) {
            return tenure.isHeld() || ledger.isDrill();
        } else if (!tenure.isHeldBy(cluster())) {
            return ledger.isDrill() || isCurrent() || await(renewal());
        }
        try {
            return await(renewal()) || ledger.isDrill();
        } catch (UnavailableException _) {
            return true; // A location that is gone for good must still be wound up.
        }
    }

    /** The same without asking storage, so it may wrongly say no. */
    public static boolean isRecorded(Ledger ledger, byte[] key, long move) {
        Tenure tenure = Tenure.in(ledger.rows(), key);
        return tenure.isHeld() && isUpToDate(ledger, tenure, move);
    }

    /**
     * Whether the rows have yet to say who holds a location in this epoch, or the location has yet to hear that the home has moved.
     *
     * @param move that of the cluster's {@link Home}
     */
    public static boolean isOpenQuestion(Ledger ledger, byte[] key, long move) {
        return !isUpToDate(ledger, Tenure.in(ledger.rows(), key), move);
    }

    /** Claims a location that is new to these rows, and returns the edits that record it. */
    public List<Edit> begin() {
        Claims claims = Claims.in(folder);
        for (Claim newest : claims.rivalsOf(cluster(), claims.highest())) {
            checkArgument(
                    isStopped(newest, claims),
                    "Another cluster uses the location, since it has left _waybill/%s. If that cluster is gone for good, delete that folder",
                    newest.name());
        }
        return isHeededByAll(claims) ? List.of(heldUnder(leave(claims)).put(site.key())) : List.of();
    }

    /**
     * Takes the location from whichever cluster holds it, and returns once that one can neither answer for it nor delete there. These rows
     * lack that cluster's commits, so every table is searched again, and every earlier key refused.
     *
     * @param isHolderStopped the operator's word, which is needed if the holder would not see the claim
     */
    public void adopt(boolean isHolderStopped) {
        if (lease.renew()) {
            return;
        }
        Claims before = Claims.in(folder);
        checkArgument(
                !before.all().isEmpty() || isHolderStopped,
                "The warehouse has no claim yet, so a cluster of 0.6.0 may be using it, and would not see this one's. Once you know that"
                        + " none is, pass --old-cluster-stopped");
        Claim own = leave(before);
        clock.sleep(LASTS.plus(EarlyKeys.TOLERANCE));
        Claims after = Claims.in(folder);
        checkArgument(
                after.all().contains(own), "A listing lacks _waybill/%s. Use a FileIO that can list files", own.name());
        checkArgument(
                after.rivalsOf(cluster(), own.number()).isEmpty(),
                "Another cluster has claimed the warehouse meanwhile");
        enterGap(heldUnder(own));
    }

    private void enterGap(Tenure tenure) {
        EarlyKeys.Known early = EarlyKeys.allIn(folder);
        while (true) {
            long now = Succession.currentMillis(ledger);
            Gap gap = Gap.in(ledger.rows());
            // The location's own users can write there, and must not stop every warehouse's keys for long.
            Gap wider = gap.endingAt(now)
                    .losingKeysUntil(Math.clamp(early.coveredUntil, now, now + EarlyKeys.MAX_COVER_MILLIS));
            List<Edit> edits = new ArrayList<>(LostKeys.listing(early.keys, wider));
            edits.addAll(List.of(wider.put(), tenure.put(site.key())));
            if (applies(gap.isUnchanged(), edits)) {
                return;
            }
        }
    }

    public UnavailableException refusal() {
        return new UnavailableException(site.refusal());
    }

    private void require(boolean toleratesSilence) {
        if (isCurrent()) {
            return;
        }
        NonBlocking.leave();
        if (ledger.isDrill()) {
            return;
        }
        boolean isHeld;
        try {
            // An answer that was under way before a pause proves nothing now.
            isHeld = await(renewal())
                    && (lease.isYoungerThan(LASTS) || (await(renewal()) && lease.isYoungerThan(LASTS)));
        } catch (UnavailableException e) {
            if (toleratesSilence && tenure().isHeldBy(cluster())) {
                return;
            }
            throw e;
        }
        if (!isHeld) {
            throw refusal();
        }
    }

    private synchronized CompletableFuture<Boolean> renewal() {
        if (asking.isDone()) {
            asking = CompletableFuture.supplyAsync(lease::renew, Engine.THREADS);
        }
        return asking;
    }

    private static boolean await(CompletableFuture<Boolean> answer) {
        try {
            return answer.copy().orTimeout(PATIENCE.toMillis(), MILLISECONDS).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof TimeoutException) {
                throw new UnavailableException("The warehouse's storage has yet to say which cluster holds it");
            }
            Throwables.throwIfUnchecked(Throwables.getRootCause(e));
            throw e;
        }
    }

    private boolean ask() {
        boolean isHeld = isBorneOut(tenure()) || settle();
        isLost = !isHeld;
        earlyKeys.saveIfFailed();
        return isHeld;
    }

    private boolean isBorneOut(Tenure tenure) {
        if (!tenure.isHeldBy(cluster())) {
            return false;
        }
        List<Claim> own = ownClaims(tenure.number());
        Tenure current = heldUnder(own.getFirst());
        Claims claims = Claims.in(folder);
        boolean isUnrivalled = claims.rivalsOf(cluster(), tenure.number()).isEmpty();
        if (isUnrivalled
                && !(hasSoughtOwn && current.equals(tenure))
                && !claims.all().containsAll(own)) {
            own.forEach(claim -> claim.leaveIn(folder));
            // An heir of the earlier home sees these, or is seen now.
            isUnrivalled =
                    Claims.in(folder).rivalsOf(cluster(), tenure.number()).isEmpty();
        }
        hasSoughtOwn = true;
        if (isUnrivalled && !current.equals(tenure)) {
            replace(tenure, current);
        }
        return isUnrivalled;
    }

    /** Inherits the location, or records that it is another's. Either stands for the rest of the epoch, so two clusters never take turns. */
    private boolean settle() {
        while (true) {
            RaftLedger.await(ledger.sync());
            Tenure last = tenure();
            if (isBorneOut(last)) {
                return true;
            } else if (ledger.isDrill() || (isSettled(last) && !last.isHeld())) {
                return false;
            }
            Tenure next = new Tenure(cluster(), epoch(), false, last.number(), last.move(), last.home());
            Claims claims = Claims.in(folder);
            if (!isSettled(last) && mayInherit(last, claims)) {
                if (!isHeededByAll(claims)) {
                    return true;
                }
                Claim own = leave(claims);
                // Of two clusters that claim at once, at least one sees the other.
                next = mayInherit(last, Claims.in(folder)) ? heldUnder(own) : next;
            }
            replace(last, next);
        }
    }

    private boolean mayInherit(Tenure last, Claims claims) {
        List<Claim> rivals = claims.rivalsOf(cluster(), last.number());
        if (!rivals.isEmpty()) {
            return rivals.stream().allMatch(rival -> isStopped(rival, claims));
        }
        return switch (Beginning.of(cluster(), ledger.rows())) {
            case ORIGINAL -> site.namesHome();
            case RESTORED -> site.namesHome() && !site.mapsHome() && site.sharesStore();
            case PROMOTED ->
                site.lastCopy(ledger.rows()).isEmpty() || (last.isHeld() && wasPromotedOver(last.cluster()));
        };
    }

    /** Whether this cluster's epoch has ended that of a claim's cluster. */
    private boolean isStopped(Claim rival, Claims claims) {
        return (claims.isAtHomeInAny(rival.cluster(), site.homes()) && site.sharesStore())
                || (Beginning.of(cluster(), ledger.rows()) == Beginning.PROMOTED
                        && rival.number() <= ledger.restoredAtMillis()
                        && wasPromotedOver(rival.cluster()));
    }

    /** The forebears of a copy may run on, and the rows do not say which of them came before it. The followed cluster did not. */
    private boolean wasPromotedOver(long other) {
        String copy = site.lastCopy(ledger.rows());
        return copy.isEmpty()
                ? Forebears.in(ledger.rows()).contains(DataDirectory.name(other))
                : Long.parseUnsignedLong(copy, 16) == other || Beginning.followed(cluster(), other, ledger.rows());
    }

    /** A first claim tells an adopter that the holder's nodes will see the next. */
    private boolean isHeededByAll(Claims claims) {
        return !claims.all().isEmpty() || FormatLevel.inForce(ledger.rows()).heedsClaims();
    }

    private Claim leave(Claims earlier) {
        List<Claim> own = ownClaims(earlier.nextNumber(ledger.now()));
        own.forEach(claim -> claim.leaveIn(folder));
        return own.getFirst();
    }

    private List<Claim> ownClaims(long number) {
        Home home = site.home(ledger);
        return (home.addresses.isEmpty() ? List.of(NOWHERE) : home.addresses)
                .stream()
                        .map(address -> new Claim(number, cluster(), home.move, address))
                        .toList();
    }

    private Tenure heldUnder(Claim own) {
        return new Tenure(own.cluster(), epoch(), true, own.number(), own.move(), own.home());
    }

    /** Does nothing if another node has changed the row first. */
    private void replace(Tenure last, Tenure next) {
        var _ = applies(last.isUnchanged(site.key()), List.of(next.put(site.key())));
    }

    private boolean applies(Condition condition, List<Edit> edits) {
        return RaftLedger.await(ledger.propose(new Command(null, List.of(condition), edits)))
                instanceof Verdict.Applied;
    }

    private boolean isSettled(Tenure tenure) {
        return isSettled(ledger, tenure);
    }

    private static boolean isSettled(Ledger ledger, Tenure tenure) {
        return tenure.cluster() == clusterOf(ledger) && tenure.epoch() == epochOf(ledger);
    }

    private static boolean isUpToDate(Ledger ledger, Tenure tenure, long move) {
        return isSettled(ledger, tenure) && (!tenure.isHeld() || tenure.move() == move);
    }

    private Tenure tenure() {
        return Tenure.in(ledger.rows(), site.key());
    }

    private long epoch() {
        return epochOf(ledger);
    }

    private static long epochOf(Ledger ledger) {
        return Epoch.of(clusterOf(ledger), ledger.rows(), ledger.restoredAtMillis())
                .number();
    }

    private long cluster() {
        return clusterOf(ledger);
    }

    private static long clusterOf(Ledger ledger) {
        return Long.parseUnsignedLong(ledger.cluster(), 16);
    }
}
