package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The members of the cluster. Non-voters hold and serve the ledger too, but count towards no majority. */
public record Roster(List<Member> voters, List<Member> nonVoters) {
    public static Roster ofVoters(List<Member> voters) {
        return new Roster(voters, List.of());
    }

    public List<Member> all() {
        return nonVoters.isEmpty()
                ? voters
                : Stream.concat(voters.stream(), nonVoters.stream()).toList();
    }

    public Optional<Member> find(String id) {
        return Iterables.tryFind(
                        Iterables.concat(voters, nonVoters),
                        member -> member.id().equals(id))
                .toJavaUtil();
    }

    /** So many voters include one of every majority. */
    public int overlap() {
        return voters.size() - majority() + 1;
    }

    public int majority() {
        return voters.size() / 2 + 1;
    }

    void requireDistinct() {
        List<Member> all = all();
        checkArgument(all.stream().map(Member::id).distinct().count() == all.size(), "An id is used twice in %s", all);
        long addresses = all.stream()
                .flatMap(one -> Stream.of(one.host() + ":" + one.httpPort(), one.host() + ":" + one.raftPort()))
                .distinct()
                .count();
        checkArgument(addresses == 2L * all.size(), "An address is used twice in %s", all);
    }
}
