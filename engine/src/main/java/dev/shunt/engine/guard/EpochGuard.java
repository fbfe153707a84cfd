package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.StorageException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Watches one epoch on one node, for all its shards. The engine does each piece of work {@linkplain #run on behalf of}
 * some stores, and every loop that can multiply rows {@linkplain #countRows counts} what it does. The epoch fails with a
 * {@link StoreFailure} if that work throws, or passes the {@link WorkLimit}.
 */
public final class EpochGuard {
    /** Loops count after so many rows, which keeps the shared counters out of their way. */
    public static final int ROWS_BETWEEN_COUNTS = 1024;

    private static final int KEY_BYTES_PER_STEP = 16;

    /** Stores with at least this part of the largest excess share the blame, or each would cost a replay of its own. */
    private static final int BLAMED_PART_OF_WORST = 8;

    private static final ScopedValue<Account> CURRENT = ScopedValue.newInstance();

    private final WorkLimit limit;
    private final Map<List<StoreId>, Account> accounts = new ConcurrentHashMap<>();
    private final AtomicLong excessSteps = new AtomicLong();
    private volatile boolean abandoned;

    public EpochGuard(WorkLimit limit) {
        this.limit = limit;
    }

    /** A failure of the disk is the node's and not the stores', so it passes through. */
    public void run(List<StoreId> stores, Runnable work) {
        try {
            ScopedValue.where(CURRENT, accounts.computeIfAbsent(stores, _ -> new Account()))
                    .run(work);
        } catch (StoreFailure | StorageException | CancellationException notTheirs) {
            throw notTheirs;
        } catch (RuntimeException | StackOverflowError | AssertionError bug) {
            throw new StoreFailure(stores, bug);
        }
    }

    /** Counts rows that were looked at. Outside {@link #run} it does nothing. */
    public static void countRows(long rows) {
        if (CURRENT.isBound()) {
            CURRENT.get().add(rows);
        }
    }

    /** Counts entries that are held in memory, whose keys have so many bytes in all. */
    public static void countEntries(long entries, long keyBytes) {
        countRows(entries * WorkLimit.STEPS_PER_ENTRY + keyBytes / KEY_BYTES_PER_STEP);
    }

    /** Makes every shard stop at its next count. */
    public void abandon() {
        abandoned = true;
    }

    private StoreFailure overrun() {
        long worst = accounts.values().stream().mapToLong(Account::excess).max().orElseThrow();
        return new StoreFailure(accounts.entrySet().stream()
                .filter(account -> account.getValue().excess() > worst / BLAMED_PART_OF_WORST)
                .flatMap(account -> account.getKey().stream())
                .distinct()
                .sorted(Comparator.comparingInt(StoreId::number))
                .toList());
    }

    private final class Account {
        private final AtomicLong steps = new AtomicLong();

        void add(long more) {
            if (abandoned) {
                throw new CancellationException("The epoch was abandoned");
            }
            long beyond = Math.min(more, steps.addAndGet(more) - limit.ordinarySteps());
            if (beyond > 0 && excessSteps.addAndGet(beyond) > limit.excessSteps()) {
                throw overrun();
            }
        }

        long excess() {
            return steps.get() - limit.ordinarySteps();
        }
    }
}
