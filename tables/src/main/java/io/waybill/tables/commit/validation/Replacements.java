package io.waybill.tables.commit.validation;

import static io.waybill.tables.commit.validation.DeleteIndex.isByEquality;

import io.waybill.tables.manifest.DecodedFile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.ContentFileUtil;

/**
 * Whether a snapshot's new delete files take the place of one that it removes. No manifest shows which rows they delete,
 * so any that could have been made of the old one is taken to be.
 */
final class Replacements {
    private final TableMetadata table;
    private final boolean isRewrite;
    private final Set<String> targets = new HashSet<>();

    // Hashes of the partitions that get any deletes, position deletes, and position deletes that name no one file.
    private final Set<Integer> withAny = new HashSet<>();
    private final Set<Integer> withPositions = new HashSet<>();
    private final Set<Integer> withSharedPositions = new HashSet<>();

    /** @param isRewrite whether the snapshot claims to change no row. Any other's deletes are mostly new ones */
    Replacements(TableMetadata table, List<DeleteFile> added, boolean isRewrite) {
        this.table = table;
        this.isRewrite = isRewrite;
        for (DeleteFile file : added) {
            String target = ContentFileUtil.referencedDataFileLocation(file);
            withAny.add(partitionOf(file));
            if (target != null) {
                targets.add(target);
                withPositions.add(partitionOf(file));
            } else if (!isByEquality(file)) {
                withSharedPositions.add(partitionOf(file));
                withPositions.add(partitionOf(file));
            }
        }
    }

    boolean replace(DeleteFile old) {
        String target = ContentFileUtil.referencedDataFileLocation(old);
        if (target != null) {
            return targets.contains(target) || (isRewrite && withSharedPositions.contains(partitionOf(old)));
        }
        // It may have had no row for some of the files that it reaches, so those need get none.
        return isRewrite
                && (DeleteIndex.isGlobal(table, old)
                        ? !withAny.isEmpty()
                        : (isByEquality(old) ? withAny : withPositions).contains(partitionOf(old)));
    }

    private static int partitionOf(DeleteFile file) {
        return DecodedFile.entryOf(file).partitionHash();
    }
}
