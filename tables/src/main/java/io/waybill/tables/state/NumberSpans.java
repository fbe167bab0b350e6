package io.waybill.tables.state;

import com.google.common.collect.Range;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A set of numbers, 0 or more, in a few bytes. It stays small by closing its narrowest gaps, so it may hold numbers that
 * were never added, but it loses none.
 *
 * @param spans closed, apart and in order
 */
record NumberSpans(List<Range<Long>> spans) {
    static final NumberSpans EMPTY = new NumberSpans(List.of());

    private static final int MAX_SPANS = 4;

    static NumberSpans of(long lowest, long highest) {
        return new NumberSpans(List.of(Range.closed(lowest, highest)));
    }

    static NumberSpans read(Unpacker in) {
        return new NumberSpans(Stream.generate(() -> Range.closed(in.number(), in.number()))
                .limit(in.count())
                .toList());
    }

    Packer write(Packer out) {
        out.number(spans.size());
        spans.forEach(span -> out.number(span.lowerEndpoint()).number(span.upperEndpoint()));
        return out;
    }

    boolean contains(long number) {
        return spans.stream().anyMatch(span -> span.contains(number));
    }

    OptionalLong highest() {
        return spans.stream().mapToLong(Range::upperEndpoint).max();
    }

    NumberSpans plus(NumberSpans other) {
        List<Range<Long>> all = Stream.concat(spans.stream(), other.spans.stream())
                .sorted(Comparator.comparingLong(Range::lowerEndpoint))
                .collect(Collectors.toCollection(ArrayList::new));
        while (all.size() > 1) {
            int narrowest = IntStream.range(1, all.size())
                    .boxed()
                    .min(Comparator.comparingLong(index -> stepTo(all, index)))
                    .orElseThrow();
            if (all.size() <= MAX_SPANS && stepTo(all, narrowest) > 1) {
                break;
            }
            Range<Long> later = all.remove(narrowest);
            all.set(narrowest - 1, all.get(narrowest - 1).span(later));
        }
        return new NumberSpans(List.copyOf(all));
    }

    private static long stepTo(List<Range<Long>> spans, int index) {
        return spans.get(index).lowerEndpoint() - spans.get(index - 1).upperEndpoint();
    }
}
