package dev.shunt.operator.join;

import dev.shunt.operator.StoreRows;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies that are probed so often that they are worth holding in memory, where a probe costs a tenth or less. It needs no sizes: each
 * batch that has to look its keys up also loads a part of the copy, at about the same cost. Safe from any thread.
 */
final class LoadedCopies {
    private static final int ROWS_LOADED_FOR_A_PROBE = 12;

    /** An ordinary epoch, or a read by key, asks for fewer batches than this, and loads nothing. */
    private static final int FREE_BATCHES = 2;

    /** Some fifty scans of that much would fill what all of a node's queries may hold. */
    private static final long BYTES_OF_A_CURSOR = Runtime.getRuntime().maxMemory() / 256;

    /** A few tenths of a second's work, after which a scan can be stopped. */
    private static final int MOST_ROWS_AT_ONCE = 1 << 22;

    /** Longer columns would not fit into arrays. */
    private static final int MOST_ROWS = 1 << 27;

    private final Map<LookupSide, Copy> copies = new ConcurrentHashMap<>();
    private final WorkContext memory;

    /** How many facts will ask, or 0 if that is not known. */
    private final long allFacts;

    private final AtomicLong factsSoFar = new AtomicLong();

    private long foreseenFacts;

    /** @param memory holds the copies until it is closed. One that does not fit stays where it is */
    LoadedCopies(WorkContext memory) {
        this(memory, 0);
    }

    /** For a scan that will go on to the last of so many facts. A copy is loaded at once if the first of them show that it will pay. */
    LoadedCopies(WorkContext memory, long allFacts) {
        this.memory = memory;
        this.allFacts = allFacts;
    }

    /** Where it is not known how many facts will ask: at least so many, each for its old row and its new one. */
    void foresee(long facts) {
        foreseenFacts = facts;
    }

    /** So many more facts have been read, whether or not they get as far as any lookup. */
    void countFacts(long facts) {
        factsSoFar.addAndGet(facts);
    }

    /** A context for the copies of one cursor, which leaves the rest of the work's memory to what cannot do without. */
    static WorkContext shareOf(WorkContext work) {
        return work.child(work.toString(), BYTES_OF_A_CURSOR);
    }

    /** Null unless the copy has been loaded. */
    FoundRows find(LookupSide lookup, StoreRows stored, AskedKeys asked) {
        Copy copy = copies.computeIfAbsent(lookup, _ -> new Copy(lookup.side, stored));
        if (!copy.loader.hasEnded() && stored.storedRows() <= MOST_ROWS) {
            copy.loadFor(asked.size);
        }
        return copy.loader.find(asked);
    }

    private final class Copy {
        private final LoadedCopy loader;
        private final long storedRows;
        private final AtomicLong probes = new AtomicLong();

        /** By how many rows a range went beyond what the probes so far have paid for. */
        private final AtomicLong ahead = new AtomicLong();

        Copy(JoinSide side, StoreRows stored) {
            loader = new LoadedCopy(side, stored, memory);
            storedRows = stored.storedRows();
        }

        void loadFor(int facts) {
            long asked = probes.addAndGet(facts);
            if (allFacts == 0 && asked <= (long) FREE_BATCHES * memory.sizes().batchRows()) {
                return;
            }
            if (asked <= 2 * foreseenFacts && foreseenFacts * ROWS_LOADED_FOR_A_PROBE <= storedRows) {
                return;
            }
            double expectedProbes = (double) asked * allFacts / Math.max(1, factsSoFar.get());
            if (expectedProbes * ROWS_LOADED_FOR_A_PROBE > storedRows) {
                var _ = load(MOST_ROWS_AT_ONCE);
            } else if (allFacts == 0) {
                long due = (long) ROWS_LOADED_FOR_A_PROBE * facts;
                ahead.addAndGet(load(due - ahead.get()) - due);
            }
        }

        /** Returns how many it has read. */
        private long load(long rows) {
            long read = 0;
            try {
                while (read < rows && !loader.hasEnded()) {
                    read += loader.loadRange();
                }
            } catch (WorkFailure.OutOfMemory | SqlException refusal) {
                // A query's memory is refused with an error for its client.
                if (refusal instanceof SqlException other && other.state() != SqlState.OUT_OF_MEMORY) {
                    throw other;
                }
            }
            return read;
        }
    }
}
