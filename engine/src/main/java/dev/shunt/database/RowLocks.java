package dev.shunt.database;

import dev.shunt.database.Database.TableKeys;
import dev.shunt.dataflow.StoreId;
import java.util.List;

/**
 * One transaction's locks, which make others wait before they delete the same rows. They only spare it a conflict: one can
 * be lost without notice, to a failover or in a deadlock, so the commit still needs its {@link Counts}.
 */
public interface RowLocks extends AutoCloseable {
    long number();

    /** Waits for whoever holds one of these. */
    void lock(List<TableKeys> keys);

    /** Locks them again if so long has passed since that another may have taken them, and says whether it had to. */
    boolean renew(List<TableKeys> keys);

    void lockTable(StoreId table);

    void unlock(StoreId table, List<byte[]> keys);

    /** How many requests it has made. */
    long mark();

    /** Gives up the locks that it did not have at that mark. */
    void unlockSince(long mark);

    @Override
    void close();
}
