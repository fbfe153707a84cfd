package dev.shunt.database;

import dev.shunt.database.Database.TableKeys;
import dev.shunt.dataflow.StoreId;
import java.util.List;

/**
 * One transaction's locks, which make others wait before they delete the same rows. They only spare it a conflict: one can
 * be lost without notice, to a failover or to another who has waited long enough, so the commit still needs its {@link Counts}.
 */
public interface RowLocks extends AutoCloseable {
    long number();

    /** Waits for whoever holds one of these, but only for a few seconds. */
    void lock(List<TableKeys> keys);

    /** Locks them again if so long has passed since that another may have taken them, and says whether it had to. */
    boolean renew(List<TableKeys> keys);

    void lockTable(StoreId table);

    void unlock(StoreId table, List<byte[]> keys);

    @Override
    void close();
}
