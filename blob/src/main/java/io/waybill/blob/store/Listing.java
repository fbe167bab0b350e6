package io.waybill.blob.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksIterator;

/** One page of names, in the order of their bytes. */
public record Listing(List<Item> items, boolean truncated) {
    private static final byte[] PAST_EVERY_SUFFIX = {(byte) 0xff};

    /** An object, or with no blob a folder: the part up to the delimiter that several names may share. */
    public record Item(String name, @Nullable Blob blob) {}

    static Listing read(RocksIterator rows, String prefix, String delimiter, String after, int limit) {
        List<Item> items = new ArrayList<>();
        byte[] first = prefix.getBytes(UTF_8);
        byte[] resume = after.getBytes(UTF_8);
        rows.seek(Arrays.compareUnsigned(first, resume) > 0 ? first : resume);
        while (rows.isValid()) {
            String name = new String(rows.key(), UTF_8);
            if (!name.startsWith(prefix)) {
                break;
            }
            int cut = delimiter.isEmpty() ? -1 : name.indexOf(delimiter, prefix.length());
            Item item = cut < 0
                    ? new Item(name, Blob.decode(rows.value()))
                    : new Item(name.substring(0, cut + delimiter.length()), null);
            if (!item.name().equals(after)) {
                if (items.size() == limit) {
                    return new Listing(items, true);
                }
                items.add(item);
            }
            if (cut < 0) {
                rows.next();
            } else {
                rows.seek(Bytes.concat(item.name().getBytes(UTF_8), PAST_EVERY_SUFFIX));
            }
        }
        return new Listing(items, false);
    }
}
