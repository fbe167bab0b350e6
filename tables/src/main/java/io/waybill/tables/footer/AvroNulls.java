package io.waybill.tables.footer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.Layout;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.avro.io.BinaryDecoder;

/** Finds the columns in which an Avro file has nulls. Avro keeps no statistics, so that takes all of its rows. */
final class AvroNulls {
    /** A value may take no bytes, so a small file can claim any number. */
    private static final long MAX_VALUES = 1L << 31;

    /** Each takes seconds, and holds one of the few places that passes over large manifests need too. */
    private static final Semaphore SEARCHES = new Semaphore(4, true);

    /** By a column's index, those of its members. */
    private final ListMultimap<Integer, Integer> members = ArrayListMultimap.create();

    private final BitSet nulls = new BitSet();
    private long values;

    private AvroNulls(List<Footer.Column> columns) {
        for (int index = 0; index < columns.size(); index++) {
            members.put(columns.get(index).parent(), index);
        }
    }

    static Footer find(AvroFile file) {
        Footer header = AvroHeader.read(file);
        AvroNulls search = new AvroNulls(header.columns());
        SEARCHES.acquireUninterruptibly();
        try {
            file.visit((schema, in) -> search.read(Footer.ROOT, schema, in));
        } finally {
            SEARCHES.release();
        }
        return new Footer(header.columns(), search.nulls, header.lacksBounds(), header.isOfDeletes());
    }

    private void read(int column, Layout declared, BinaryDecoder in) throws IOException {
        checkArgument(++values <= MAX_VALUES, "it has too many values");
        Layout type = declared.resolve(in);
        if (type.isNull()) {
            nulls.set(column);
        } else if (members.containsKey(column)) {
            readMembers(members.get(column), type, in);
        } else {
            type.skip(in);
        }
    }

    private void readMembers(List<Integer> columns, Layout type, BinaryDecoder in) throws IOException {
        switch (type.type()) {
            case ARRAY -> {
                for (long left = in.readArrayStart(); left > 0; left = left > 1 ? left - 1 : in.arrayNext()) {
                    if (columns.size() == 1) {
                        read(columns.getFirst(), type.element(), in);
                    } else {
                        // A map whose keys are not texts is an array of pairs.
                        readMembers(columns, type.element(), in);
                    }
                }
            }
            case MAP -> {
                for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
                    in.skipString();
                    read(columns.getLast(), type.element(), in);
                }
            }
            default -> {
                for (int i = 0; i < type.fields(); i++) {
                    read(columns.get(i), type.field(i), in);
                }
            }
        }
    }
}
