package dev.shunt.sources.sink;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.RowCursor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Where one run of a source puts its rows. Each commit carries the position after them, and succeeds only if the commit
 * before it was this sink's own. So a change lands once, however many nodes believe that they run the source.
 */
public final class Sink implements AutoCloseable {
    private final Database database;
    private final Register register;
    private final Consumer<Activity> observer;
    private final Catalog catalog;
    private final Map<String, Target> targets = new LinkedHashMap<>();
    private final Optional<Rejects> rejects;
    private Register.Entry entry;
    private PendingChanges batch;
    /** The tables as of the last commit, or null until they are needed. */
    private Snapshot committed;

    public Sink(Database database, Register register, Register.Entry entry, Consumer<Activity> observer) {
        this.database = database;
        this.register = register;
        this.entry = entry;
        this.observer = observer;
        batch = new PendingChanges(database.maxWriteBytes());
        try (Snapshot snapshot = database.snapshot(CommitPoint.START)) {
            catalog = snapshot.catalog();
        }
        rejects = record().spec().rejects().map(this::target).map(Rejects::new);
    }

    /** Fences every earlier run. After this, the position is known to be the newest. */
    public void claim() {
        write(record(), List.of());
    }

    /** The most that a reader may take in as one record. It is copied a few times before it is found to be too large a row. */
    public long maxRecordBytes() {
        return database.maxWriteBytes() / 4;
    }

    public String name() {
        return entry.name();
    }

    public SourceRecord record() {
        return entry.record().orElseThrow();
    }

    public Target target(String name) {
        if (!catalog.tables().containsKey(name)) {
            throw Halt.stopped(
                    "the graph has no table %s; if it was renamed, rename it in shunt.toml and apply".formatted(name));
        }
        return targets.computeIfAbsent(
                name, _ -> withSameNames(new Target(catalog.tables().get(name))));
    }

    /** Columns match by name, so one that was renamed here would lose its value in each row that is next written. */
    private Target withSameNames(Target target) {
        Map<Integer, String> before = record().columnNames().getOrDefault(target.id(), Map.of());
        target.table().namesByFirstSlot().forEach((slot, name) -> {
            if (!before.getOrDefault(slot, name).equals(name)) {
                throw Halt.stopped(("column %s of %s was renamed to %s, and columns match by name; rename it back, or"
                                + " run shunt reset-source once the origin has the new name")
                        .formatted(before.get(slot), target.name(), name));
            }
        });
        return target;
    }

    public void add(RowChange change) {
        batch.add(change);
    }

    /** Keeps a record in the table of rejects, or stops the source if it has none. */
    public void reject(String place, String record, Unreadable why) {
        Rejects table = rejects.orElseThrow(
                () -> Halt.stopped("cannot read the record at %s: %s".formatted(place, why.getMessage())));
        batch.addReject(table.row(name(), place, record, why.getMessage()));
    }

    /** The row with this one's key, after all that has been added. It is for columns that a change leaves out. */
    public Object[] current(Target target, Object[] keyRow) {
        Optional<RowChange> pending = batch.latestLike(target.delete(keyRow));
        Object[] row;
        if (pending.isPresent()) {
            row = pending.get().deletes() ? null : target.rowOf(pending.get());
        } else {
            try (RowCursor found = target.scanKeyOf(committed(), keyRow)) {
                row = found.next();
            }
        }
        if (row == null) {
            throw new Unreadable("it leaves a large value unchanged, but " + target.name() + " has no such row");
        }
        return row;
    }

    public boolean holdsRows(Target target) {
        try (RowCursor rows = target.scanAll(committed())) {
            return rows.next() != null;
        }
    }

    /** Deletes all rows as part of the open transaction. */
    public void truncate(Target target) {
        StoreId table = target.table().store().id();
        batch.upsertsOf(table).forEach(pending -> add(RowChange.delete(table, pending.key())));
        forEachRow(committed(), target, row -> add(target.delete(row)));
    }

    /** Deletes all rows, in as many commits as it takes. */
    public void empty(Target target, Object position) {
        try (Snapshot snapshot = database.flushedSnapshot()) {
            forEachRow(snapshot, target, row -> {
                add(target.delete(row));
                endTransaction();
                if (isDue()) {
                    commit(position);
                }
            });
        }
    }

    /** What has been added so far may be committed without what follows. */
    public void endTransaction() {
        batch.endTransaction();
    }

    public boolean hasPending() {
        return !batch.isEmpty();
    }

    /** Whether enough has gathered, or for long enough, that it should be committed though more is at hand. */
    public boolean isDue() {
        return batch.isDue();
    }

    /** Commits the transactions that have ended, which must be all those before {@code position}, and drops the rest. */
    public void commit(Object position) {
        List<RowChange> changes = batch.wholeTransactions();
        write(
                record().advance(
                                position,
                                changes.size() - batch.wholeRejects(),
                                batch.wholeRejects(),
                                targets.values()),
                changes);
        batch = new PendingChanges(database.maxWriteBytes());
        close();
    }

    /** Also ends a run that has been superseded, which an idle one would not otherwise notice. */
    public void report(State state, String detail, Optional<Long> lag) {
        Map<String, Catalog.Writable> live = database.recentCatalog().tables();
        if (Thread.currentThread().isInterrupted()
                || register.version(name()) > entry.version()
                || !targets.values().stream().allMatch(target -> target.table().equals(live.get(target.name())))) {
            throw Halt.superseded();
        }
        observer.accept(new Activity(state, detail, lag));
    }

    @Override
    public void close() {
        if (committed != null) {
            committed.close();
            committed = null;
        }
    }

    private void write(SourceRecord record, List<RowChange> changes) {
        Register.Entry next = entry.next(Optional.of(record));
        if (Thread.currentThread().isInterrupted()
                || !register.write(
                        next, targets.values().stream().map(Target::table).toList(), changes)) {
            throw Halt.superseded();
        }
        entry = next;
    }

    private Snapshot committed() {
        if (committed == null) {
            committed = database.flushedSnapshot();
        }
        return committed;
    }

    private static void forEachRow(Snapshot snapshot, Target target, Consumer<Object[]> action) {
        try (RowCursor rows = target.scanAll(snapshot)) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                action.accept(row);
            }
        }
    }
}
