package dev.shunt.session.transaction;

import dev.shunt.database.Counts;
import dev.shunt.database.Database;
import dev.shunt.database.Load;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A transaction's changes, in order, and the keys that it depends on. Once they are many they go to a {@link Load}, and
 * not into memory. A table's changes are indexed by key only if the transaction goes on to read that table.
 *
 * <p>Any step can fail halfway, as for want of memory. The load and the indexes are then not trusted again: only a
 * rollback to a mark whose entries are all in memory, which drops them, makes the buffer usable.
 */
public final class WriteBuffer implements AutoCloseable {
    /** The heap that one entry takes beyond its bytes: a record, array headers and a place in a list. */
    private static final int ENTRY_OVERHEAD_BYTES = 72;

    private final Database database;
    private final LongConsumer memory;
    private final long loadBytes;
    private final List<RowChange> changes = new ArrayList<>();
    private final List<Write.KeyRead> reads = new ArrayList<>();
    private final Set<StoreId> changedTables = new HashSet<>();
    private final Map<StoreId, OwnRows> indexes = new HashMap<>();
    /** Cursors that were opened before a rollback to a savepoint may still read these. */
    private final List<OwnRows> outdatedIndexes = new ArrayList<>();

    /** The last mark before it became a load. The entries up to there stay in memory too. */
    private Mark markInMemory = new Mark(0, 0);

    /** False during a step, and so after one that has failed. */
    private boolean intact = true;

    /** So many comparisons of keys cost about as much as an index of a few hundred. */
    private long comparisonsLeft = 20_000;

    private long readCount;
    private long count;
    private long bytes;
    /** While it is present, it has all the changes and reads. */
    private Optional<Load> load = Optional.empty();

    /**
     * @param memory is told of the bytes that it takes, and of those that it gives back as a negative number
     * @param loadBytes the size of keys and rows from which it is a load
     */
    public WriteBuffer(Database database, LongConsumer memory, long loadBytes) {
        this.database = database;
        this.memory = memory;
        this.loadBytes = loadBytes;
    }

    /** One that is this load from the start. */
    WriteBuffer(Database database, LongConsumer memory, Load load) {
        this(database, memory, 0);
        this.load = Optional.of(load);
    }

    Optional<Load> load() {
        return load;
    }

    Optional<List<RowChange>> changesInMemory() {
        return load.isPresent() ? Optional.empty() : Optional.of(changes);
    }

    /** A place to roll back to: so many changes and reads. */
    record Mark(long changes, long reads) {}

    Mark mark() {
        var mark = new Mark(count, readCount);
        markInMemory = load.isPresent() ? markInMemory : mark;
        return mark;
    }

    /** Throws if the changes up to the mark have left memory with later ones, as a load cannot be cut short. */
    void rollBackTo(Mark mark) {
        if (intact && mark.changes == count) {
            return;
        }
        if (load.isPresent() && (mark.changes > changes.size() || mark.reads > reads.size())) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "writes cannot be rolled back to a savepoint that was set after the transaction's first megabyte; roll it all back");
        }
        load.ifPresent(Load::close);
        load = Optional.empty();
        keepUpTo(mark);
        count = changes.size();
        readCount = reads.size();
        markInMemory = new Mark(count, readCount);
        outdatedIndexes.addAll(indexes.values());
        indexes.clear();
        intact = true;
    }

    /** The number of changes. */
    public long size() {
        return count;
    }

    public void add(RowChange change) {
        beginStep();
        changedTables.add(change.table());
        OwnRows index = indexes.get(change.table());
        if (index != null) {
            index.put(count, change);
        }
        count++;
        if (load.isPresent()) {
            load.get().add(change);
        } else {
            changes.add(change);
            charge(change.key().length + change.row().length);
        }
        intact = true;
    }

    void add(Write.KeyRead read) {
        beginStep();
        readCount++;
        if (load.isPresent()) {
            load.get().dependOn(read);
        } else {
            reads.add(read);
            charge(read.key().length);
        }
        intact = true;
    }

    /** The table's changes by key, with those that are added later. Empty if there are none yet. */
    public Optional<OwnRows> changesOf(StoreId table) {
        beginStep();
        if (changedTables.contains(table) && !indexes.containsKey(table)) {
            var index = new OwnRows(database.scratchMap(memory));
            indexes.put(table, index);
            // Only the order of each key's changes matters, and that all of these are numbered below the size.
            var place = new AtomicLong();
            Consumer<RowChange> keep = change -> {
                if (change.table().equals(table)) {
                    index.put(place.getAndIncrement(), change);
                }
            };
            load.ifPresentOrElse(sent -> sent.recall(keep), () -> changes.forEach(keep));
        }
        intact = true;
        return Optional.ofNullable(indexes.get(table));
    }

    /** For each of these changes of one table, the last row that its key has been given: empty if it was deleted, and null if it has none. */
    byte[][] lastRowsOf(StoreId table, List<RowChange> wanted) {
        requireIntact();
        var rows = new byte[wanted.size()][];
        long comparisons = count * wanted.size();
        if (load.isPresent() || indexes.containsKey(table) || comparisons > comparisonsLeft) {
            changesOf(table)
                    .ifPresent(index ->
                            Arrays.setAll(rows, i -> index.latest(wanted.get(i).key(), count)));
        } else if (changedTables.contains(table)) {
            comparisonsLeft -= comparisons;
            for (RowChange change : changes) {
                for (int i = 0; change.table().equals(table) && i < rows.length; i++) {
                    rows[i] = Arrays.equals(change.key(), wanted.get(i).key()) ? change.row() : rows[i];
                }
            }
        }
        return rows;
    }

    /** {@code tables} are the definitions that the rows were checked against. */
    public Database.Outcome commit(List<Catalog.Writable> tables, Optional<SourceOffset> sourceOffset) {
        return commit(tables, sourceOffset, Counts.NONE);
    }

    Database.Outcome commit(List<Catalog.Writable> tables, Optional<SourceOffset> sourceOffset, Counts counts) {
        requireIntact();
        return load.isPresent()
                ? load.get().commit(tables, sourceOffset, counts)
                : database.commit(new Write(tables, changes, reads, sourceOffset, counts));
    }

    @Override
    public void close() {
        indexes.values().forEach(OwnRows::close);
        outdatedIndexes.forEach(OwnRows::close);
        load.ifPresent(Load::close);
    }

    private void beginStep() {
        requireIntact();
        intact = false;
    }

    private void requireIntact() {
        if (!intact) {
            throw new SqlException(
                    SqlState.IN_FAILED_TRANSACTION, "an earlier write of this transaction has failed; roll it back");
        }
    }

    private void charge(int entryBytes) {
        bytes += entryBytes;
        memory.accept(entryBytes + ENTRY_OVERHEAD_BYTES);
        if (bytes >= loadBytes) {
            Load begun = database.beginLoad(memory);
            load = Optional.of(begun);
            changes.forEach(begun::add);
            reads.forEach(begun::dependOn);
            keepUpTo(markInMemory);
        }
    }

    private void keepUpTo(Mark mark) {
        List<RowChange> laterChanges = changes.subList((int) mark.changes, changes.size());
        List<Write.KeyRead> laterReads = reads.subList((int) mark.reads, reads.size());
        long freed = laterChanges.stream()
                        .mapToLong(change -> change.key().length + change.row().length)
                        .sum()
                + laterReads.stream().mapToLong(read -> read.key().length).sum();
        memory.accept(-freed - (long) ENTRY_OVERHEAD_BYTES * (laterChanges.size() + laterReads.size()));
        bytes -= freed;
        laterChanges.clear();
        laterReads.clear();
    }
}
