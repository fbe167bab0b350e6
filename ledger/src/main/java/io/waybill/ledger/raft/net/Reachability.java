package io.waybill.ledger.raft.net;

import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.Roster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a partial cut into a whole one, which Raft survives. Heartbeats are small and use only the leader's connections,
 * so a leader that nobody can connect to, or whose large packets are lost, would keep its place and decide nothing.
 *
 * <p>So a node <i>shuns</i> a peer whose {@link Echoes} fail: it neither follows it, votes for it nor gives it work. It does
 * so only while it has a majority without that peer, since a poor leader is better than none.
 *
 * <p>An undecided proposal would be worse evidence, since overload and slow storage leave those too, and no election helps
 * then. See journal/partial-cuts.md.
 */
public final class Reachability {
    private final Member self;
    private final Network network;
    private final Map<String, Echoes> echoes = new ConcurrentHashMap<>();
    private volatile Roster roster;
    private volatile BooleanSupplier canMark = () -> false;

    Reachability(Member self, Network network) {
        this.self = self;
        this.network = network;
        this.roster = Roster.ofVoters(List.of(self));
    }

    /** @param canMark whether this node could write the mark that a commit needs of it. It must not block */
    public void serve(Dispatcher dispatcher, BooleanSupplier canMark) {
        this.canMark = canMark;
        dispatcher.answer(
                Topic.ECHO,
                (from, echo) -> Echoes.answer(
                        echo,
                        holdsFor(from, Echoes::areLost),
                        !isMajorityWithout(Echoes::showACut),
                        suspects(),
                        lacks()));
    }

    /** A chore calls this many times a second. */
    public void pulse(Roster present) {
        roster = present;
        List<Member> members = present.all();
        echoes.values().removeIf(each -> !members.contains(each.peer));
        for (Member member : members) {
            if (!member.id().equals(self.id())) {
                echoes.computeIfAbsent(member.id(), _ -> new Echoes(self, member, network))
                        .pulse(suspects());
            }
        }
    }

    /** Whether either node has found that some messages between them are lost. */
    public boolean isCutFrom(String peer) {
        return holdsFor(peer, Echoes::showACut);
    }

    /** Whether a node lacks a {@link #hasQuorum quorum} while it is cut from a voter, so that another might do better. */
    public boolean isStranded(String node) {
        return node.equals(self.id())
                ? voters(Echoes::showACut).findAny().isPresent() && !hasQuorum(node)
                : holdsFor(node, peer -> peer.show(Echoes.LACKS_LINKS));
    }

    /** Whether a node, this one or a peer within reach, reaches a majority of voters that can mark. It need not be among them. */
    public boolean hasQuorum(String node) {
        if (!node.equals(self.id())) {
            return holdsFor(node, peer -> peer.showNo(Echoes.LACKS_QUORUM));
        }
        int own = roster.voters().contains(self) && canMark.getAsBoolean() ? 1 : 0;
        return own + voters(peer -> peer.showNo(Echoes.LACKS_MARKS)).count() >= roster.majority();
    }

    /** Whether a peer is within reach and can mark, by its own word. */
    public boolean canMark(String peer) {
        return holdsFor(peer, own -> own.showNo(Echoes.LACKS_MARKS));
    }

    /** Why this node could not get a command decided by a leader, or null. */
    public @Nullable String problemUnder(Member leader) {
        return holdsFor(leader.id(), Echoes::areLost) || !isMajorityWithout(Echoes::areLost)
                ? "Not all of its messages get through to %s and back. Check the firewalls and the MTU"
                        .formatted(voters(Echoes::areLost).toList())
                : null;
    }

    /** Whether a request may go to or come from a peer. Profiles always may, since a node that starts can need every voter's. */
    boolean allows(String peer, int code) {
        return !canDoWithout(peer, Echoes::showACut) || code == Topic.ECHO.code || code == Topic.PROFILE.code;
    }

    /** A leader that is cut from a majority could otherwise keep its place through followers that have none either. */
    boolean allowsFrom(String peer, int code) {
        boolean leads = code == Topic.HEARTBEAT.code || code == Topic.APPEND.code || code == Topic.VOTE.code;
        return allows(peer, code) && !(leads && canDoWithout(peer, Echoes::showAPoorLeader));
    }

    /** This node sends a peer a request or a reply. */
    void sends(String peer, int code, byte[] body) {
        Echoes own = echoes.get(peer);
        if (own != null && code != Topic.ECHO.code) {
            own.growTo(body.length, !Topic.isControl(code));
        }
    }

    private int lacks() {
        return (canMark.getAsBoolean() ? 0 : Echoes.LACKS_MARKS)
                | (hasQuorum(self.id()) ? 0 : Echoes.LACKS_QUORUM)
                | (isStranded(self.id()) ? Echoes.LACKS_LINKS : 0);
    }

    private boolean suspects() {
        return echoes.values().stream().anyMatch(Echoes::areSuspect);
    }

    private boolean canDoWithout(String peer, Predicate<Echoes> flaw) {
        return holdsFor(peer, flaw) && isMajorityWithout(flaw);
    }

    private boolean isMajorityWithout(Predicate<Echoes> flaw) {
        return voters(flaw).count() < roster.overlap();
    }

    private Stream<String> voters(Predicate<Echoes> test) {
        return roster.voters().stream().map(Member::id).filter(id -> holdsFor(id, test));
    }

    private boolean holdsFor(String peer, Predicate<Echoes> test) {
        Echoes own = echoes.get(peer);
        return own != null && test.test(own);
    }
}
