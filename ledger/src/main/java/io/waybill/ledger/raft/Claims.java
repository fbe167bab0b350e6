package io.waybill.ledger.raft;

import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The claims that clusters have left in one location, as one listing showed them. Only their names count, and none is ever changed or
 * deleted, so a write that lands late or twice undoes nothing.
 */
record Claims(List<Claim> all) {
    static final String FOLDER = "claims/";

    private static final Pattern NAME =
            Pattern.compile(FOLDER + "(\\d{16})-(\\p{XDigit}{16})-(\\d{10})-(\\p{XDigit}{16})");

    /**
     * @param move how often the cluster's home had changed. A move keeps the number, and so never overtakes an adoption
     * @param home stands for the place in storage that the cluster's leases ask. Its nodes may reach that by several addresses
     */
    record Claim(long number, long cluster, long move, long home) {
        String name() {
            return String.format(
                    Locale.ROOT, "%s%016d-%s-%010d-%016x", FOLDER, number, DataDirectory.name(cluster), move, home);
        }

        void leaveIn(MarkStore location) {
            try {
                location.write(name(), new byte[0]);
            } catch (RuntimeException e) {
                throw new UnavailableException("Cannot leave a claim in the warehouse's storage: " + e);
            }
        }
    }

    static Claims in(MarkStore location) {
        try {
            return new Claims(location.list(FOLDER).stream()
                    .map(NAME::matcher)
                    .filter(Matcher::matches)
                    .map(name -> new Claim(
                            Long.parseLong(name.group(1)),
                            HexFormat.fromHexDigitsToLong(name.group(2)),
                            Long.parseLong(name.group(3)),
                            HexFormat.fromHexDigitsToLong(name.group(4))))
                    .toList());
        } catch (RuntimeException e) {
            throw new UnavailableException("The warehouse's storage does not say which cluster holds it: " + e);
        }
    }

    /** It is no less than the time, so a claim that reaches a replica late is still lower than those made there. */
    long nextNumber(long nowMillis) {
        return Math.max(nowMillis, highest() + 1);
    }

    long highest() {
        return all.stream().mapToLong(Claim::number).max().orElse(0);
    }

    /** Other clusters' claims with a number, or a higher one. */
    List<Claim> rivalsOf(long cluster, long number) {
        return all.stream()
                .filter(claim -> claim.cluster != cluster && claim.number >= number)
                .toList();
    }

    /** Whether a cluster's last home is one of some places. */
    boolean isAtHomeInAny(long cluster, List<Long> homes) {
        List<Claim> own = all.stream().filter(claim -> claim.cluster == cluster).toList();
        long last = own.stream().mapToLong(Claim::move).max().orElse(0);
        return own.stream().anyMatch(claim -> claim.move == last && homes.contains(claim.home));
    }
}
