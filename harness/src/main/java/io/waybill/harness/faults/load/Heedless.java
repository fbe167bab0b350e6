package io.waybill.harness.faults.load;

import com.google.common.reflect.Reflection;
import io.waybill.tables.state.ShownProperties;
import java.lang.reflect.InvocationTargetException;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;

/**
 * A stock client that misses the {@code gc.enabled=false} which is shown where the catalog expires, as one does that loaded
 * its table earlier. So its expiries and clean-ups race the catalog's.
 */
final class Heedless {
    private Heedless() {}

    static boolean wouldMissSomething(Table table) {
        return table.properties().containsKey(ShownProperties.MARKER)
                && !table.properties().containsKey(ShownProperties.PARTIAL);
    }

    /** @param onRemoval runs when a commit that removes snapshots is acknowledged */
    static Table viewOf(Table table, Runnable onRemoval) {
        TableOperations real = ((BaseTable) table).operations();
        // An expiry looks for the property only in current(), and builds on what refresh() returns.
        TableMetadata earlier = real.current().replaceProperties(ShownProperties.ownOf(real.current()));
        TableOperations view = Reflection.newProxy(TableOperations.class, (_, method, arguments) -> {
            try {
                Object result = method.getName().equals("current") ? earlier : method.invoke(real, arguments);
                if (method.getName().equals("commit") && snapshotsIn(arguments[1]) < snapshotsIn(arguments[0])) {
                    onRemoval.run();
                }
                return result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        return new BaseTable(view, table.name());
    }

    private static int snapshotsIn(Object metadata) {
        return ((TableMetadata) metadata).snapshots().size();
    }
}
