package io.waybill.ledger.raft.legacy;

import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.raft.MarkStore;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Release 0.3.0 named each mark after its term and index, so only a listing finds them. */
public final class NamedMarks {
    private static final Pattern NAME = Pattern.compile(".*/(\\d{1,18})-(\\d{1,18})");

    private NamedMarks() {}

    /** Waits for storage. */
    public static List<LogId> in(MarkStore location, String folder) {
        return location.list(folder).stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new LogId(Long.parseLong(name.group(2)), Long.parseLong(name.group(1))))
                .toList();
    }
}
