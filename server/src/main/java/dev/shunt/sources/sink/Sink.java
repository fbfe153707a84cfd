package dev.shunt.sources.sink;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.ScratchMap;
import dev.shunt.database.Snapshot;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.RowCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Where one run of a source puts its rows. Each commit carries the position after them, and succeeds only if the commit
 * before it was this sink's own. So a change lands once, however many nodes believe that they run the source.
 */
public final class Sink implements AutoCloseable {
    /** A quiet source still commits this often, so that the next coordinator knows how far behind it is. */
    private static final Duration NOTE_TIME_EVERY = Duration.ofSeconds(5);

    private static final Duration LONGEST_GATHERING = Duration.ofSeconds(1);

    private final Database database;
    private final Register register;
    private final Consumer<ReaderActivity> observer;
    private final Supplier<List<Catalog.Writable>> widened;
    private final Catalog catalog;
    private final Map<String, Target> targets = new LinkedHashMap<>();
    private final Map<Target, InheritedRows> inherited = new HashMap<>();
    private final Set<Target> takenOver = new HashSet<>();
    private final Optional<Rejects> rejects;
    private final LateRows late;
    private LagClock clock;
    /** As {@link #clock}, but for the database behind a connector. */
    private LagClock originClock;

    /** These and {@link #entry} are shared with the threads that have {@link #landedRows}. */
    private final Set<KeyWatch> watches = new CopyOnWriteArraySet<>();

    private volatile Register.Entry entry;
    private PendingChanges batch;
    /** The tables as of the last commit, or null until they are needed. */
    private Snapshot committed;

    /** The tables whose hidden columns lack values, and those of them that will not after the next commit. */
    private final Set<Target> filling = new HashSet<>();

    private final Set<Target> filled = new HashSet<>();
    private final Map<StoreId, UnfilledRows> unfilled = new HashMap<>();
    private final Map<StoreId, HiddenRows> hidden = new HashMap<>();

    private StaleRows stale;
    /** As of the last transaction that has ended. */
    private StaleRows wholeStale;

    private CommitPoint lastCommit = CommitPoint.START;
    /** The last commit when the reader first said that it streams. Until that can be read, readers see a part of a copy. */
    private Optional<CommitPoint> streamsFrom = Optional.empty();

    private State shown = State.STARTING;

    /** @param widened the tables to which migrations are adding columns, with those */
    public Sink(
            Database database,
            Register register,
            Register.Entry entry,
            Supplier<List<Catalog.Writable>> widened,
            Consumer<ReaderActivity> observer) {
        this.widened = widened;
        this.database = database;
        this.register = register;
        this.entry = entry;
        this.observer = observer;
        late = new LateRows(register.holds());
        begin();
        clock = new LagClock(record().currentAtMillis());
        originClock = new LagClock(record().currentAtMillis());
        catalog = database.latestCatalog();
        rejects = record().spec().rejects().map(this::target).map(Rejects::new);
    }

    /** Fences every earlier run. After this, the position is known to be the newest. */
    public void claim() {
        requireNoObjection();
        record().loss().ifPresent(why -> {
            throw Halt.stopped(why);
        });
        write(record(), batch);
    }

    /** Runs a reader, and saves its stop if that is to last {@link Halt#untilReset}. */
    public void savingLosses(Runnable reader) {
        try {
            reader.run();
        } catch (Halt halt) {
            if (halt.isLoss() && record().position().isPresent()) {
                rollBack();
                write(record().withLoss(halt.lostOrigins(), halt.getMessage()), batch);
            }
            throw halt;
        }
    }

    private void requireNoObjection() {
        record().inheritance().flatMap(Inheritance::objection).ifPresent(why -> {
            throw Halt.stopped(why);
        });
    }

    /** Present until this table's rows from an earlier release have been read again. */
    public Optional<InheritedRows> inheritedRows(Target target) {
        return record().inheritance()
                .filter(rows -> !rows.settled().contains(target.id()))
                .map(_ -> inherited.computeIfAbsent(target, _ -> new InheritedRows(target, scratchMap())));
    }

    /** The most that a reader may take in as one record. It is copied a few times before it is found to be too large a row. */
    public long maxRecordBytes() {
        return maxRecordBytes(database);
    }

    public static long maxRecordBytes(Database database) {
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
        Catalog.Writable table = catalog.tables().get(name);
        late.watch(table);
        return targets.computeIfAbsent(
                name,
                _ -> withSameNames(
                        new Target(asWritten(table), table, record().spec(), record().inexactColumnsOf(table))));
    }

    private Catalog.Writable asWritten(Catalog.Writable live) {
        return widened.get().stream()
                .filter(wide -> wide.store().id().equals(live.store().id())
                        && wide.slots().containsAll(live.slots()))
                .findFirst()
                .orElse(live);
    }

    /** True if the table lacks only the values of hidden columns. It then counts as lacking them until {@link #endFill}. */
    public boolean beginFill(Target target) {
        List<String> added = addedColumns(target);
        if (!added.isEmpty()
                && target.hiddenNames().containsAll(added)
                && widenedColumns(target).isEmpty()) {
            filling.add(target);
        }
        return isFilling(target);
    }

    /**
     * True if the table lacks only what widened columns had rounded off, and reading it again would mend no other row. It then counts
     * as lacking that until {@link #endFill}.
     */
    public boolean beginFillOfRounded(Target target) {
        if (addedColumns(target).isEmpty()
                && !hasUnprovenKey(target)
                && !hasStaleRows(target)
                && inheritedRows(target).isEmpty()) {
            filling.add(target);
        }
        return isFilling(target);
    }

    /** Drops all that has been added, and all fills. Their tables lack what they did. */
    public void abandonFills() {
        filling.clear();
        unfilled.clear();
        // The next reader could never reach the marks of this one, and its own would wait behind them.
        clock = new LagClock(clock.currentAtMillis());
        originClock = new LagClock(originClock.currentAtMillis());
        rollBack();
    }

    public boolean isFilling(Target target) {
        return filling.contains(target);
    }

    /** Takes effect with the next commit. */
    public void endFill(Target target) {
        filled.add(target);
    }

    /** The table's rows as of the last commit, which the caller closes. From now on these values complete them. */
    public RowCursor scanToFill(Target target, UnfilledRows values) {
        Snapshot snapshot = committed();
        RowCursor rows = target.scanAll(snapshot);
        committed = null;
        unfilled.put(target.table().store().id(), values);
        return new RowCursor() {
            @Override
            public Object[] next() {
                return rows.next();
            }

            @Override
            public void close() {
                rows.close();
                snapshot.close();
            }
        };
    }

    /**
     * Writes a row with its hidden columns, as a transaction, unless it has them already. A stale one stays so.
     *
     * @return false if it lacks them, and cannot be written as it is about to expire
     */
    public boolean fill(RowChange before, RowChange after) {
        if (Arrays.equals(before.row(), after.row())) {
            return true;
        } else if (late.isLate(after)) {
            return false;
        }
        batch.add(after);
        endTransaction();
        return true;
    }

    /** A column that now names another field would hold the values of one in its old rows, and those of the other in new ones. */
    private Target withSameNames(Target target) {
        Map<Integer, String> before = record().columnNames().getOrDefault(target.id(), Map.of());
        Map<Integer, String> here = target.table().namesByFirstSlot();
        target.originNames().forEach((slot, name) -> {
            if (!target.matcher().namesOf(here.get(slot)).contains(before.getOrDefault(slot, name))) {
                throw Halt.stopped(
                        ("column %1$s of %2$s came from %3$s, and would now come from %4$s; if that was renamed to"
                                        + " this on either side, declare columns.%2$s.%1$s = [\"%4$s\", \"%3$s\"], or else run shunt reset-source")
                                .formatted(here.get(slot), target.name(), before.get(slot), name));
            }
        });
        return target;
    }

    /** The followed columns that the table has gained since the last commit, even under the name of one that it has lost. */
    public List<String> addedColumns(Target target) {
        Map<Integer, String> now = target.originNames();
        Map<Integer, String> before = record().columnNames().getOrDefault(target.id(), now);
        return now.keySet().stream()
                .filter(slot -> !before.containsKey(slot))
                .map(target.table().namesByFirstSlot()::get)
                .toList();
    }

    /** The columns that, since the last commit, have got a type which keeps more of the values that they had rounded, or have had an edit that is none of the {@link ProvenEdits}. */
    public List<String> widenedColumns(Target target) {
        return target.widenedSince(record().inexactColumnsOf(target.table()));
    }

    /** Whether the table's rows may be under other keys than a reading of the origin would give them. */
    public boolean hasUnprovenKey(Target target) {
        return !Collections.disjoint(widenedColumns(target), target.keyNames());
    }

    /** Keeps an empty table's changes out of all commits until {@link #reveal}. They are lost if the run ends first. */
    public void hide(Target target) {
        dropHiddenRows(target);
        hidden.put(target.table().store().id(), new HiddenRows(target, this::scratchMap));
    }

    /** Adds the rows of a hidden table to the open transaction. */
    public void reveal(Target target) {
        hiddenRowsOf(target).orElseThrow().forEach(batch::add);
        dropHiddenRows(target);
    }

    public void dropHiddenRows(Target target) {
        Optional.ofNullable(hidden.remove(target.table().store().id())).ifPresent(HiddenRows::close);
    }

    private Optional<HiddenRows> hiddenRowsOf(Target target) {
        return Optional.ofNullable(hidden.get(target.table().store().id()));
    }

    public TableRows landedRows(Target target, boolean withHiddenColumns) {
        return landed(target, withHiddenColumns);
    }

    public TableRows pendingRows(Target target) {
        return new PendingRows(landed(target, filled.contains(target)), () -> batch, () -> stale);
    }

    private LandedRows landed(Target target, boolean withHiddenColumns) {
        Catalog.Writable live = catalog.tables().get(target.name());
        var own = new Target(withHiddenColumns ? target.table() : live, live, record().spec(), InexactColumns.NONE);
        own.learn(target.facts());
        return new LandedRows(database, own, this::record, watches);
    }

    public void add(RowChange change) {
        add(change, List.of());
    }

    /** @param unchanged the columns that it has taken from the row of its key */
    public void add(RowChange record, List<Integer> unchanged) {
        RowChange change = late.admitted(record);
        if (!watches.isEmpty()) {
            watches.forEach(watch -> watch.note(change, unchanged));
        }
        if (!hidden.isEmpty() && hidden.containsKey(change.table())) {
            hidden.get(change.table()).add(change);
        } else {
            batch.add(change);
        }
        stale = stale.without(change);
        if (!unfilled.isEmpty() && unfilled.containsKey(change.table())) {
            unfilled.get(change.table()).forget(change);
        }
    }

    /** What this adds has landed before, and is not counted again. */
    public void repeat(Runnable adding) {
        batch.repeat(adding);
    }

    /** Notes that a change to the row with this key is rejected. If the key is unreadable too, no row has it. */
    public void markStale(Target target, Supplier<Object[]> keyRow) {
        try {
            stale = stale.with(target.delete(keyRow.get()));
        } catch (Unreadable _) {
            // The record is rejected all the same.
        }
    }

    /** The same for a table without a key, whose row stands for the record. */
    public void markStale(Target target, Object[] rowOfRecord, StaleRows.Excuses excuses) {
        stale = stale.withKeyless(target.delete(rowOfRecord), excuses);
    }

    public void forgetStaleRows(Target target) {
        stale = stale.withoutTable(target.id());
    }

    /** Marks the rows that may have missed a change and have had none since the last commit. */
    public void markOldRowsStale(Target target, Predicate<Object[]> mayHaveMissedOne) {
        try (RowCursor rows = target.scanAll(committed())) {
            for (Object[] row = rows.next(); row != null && !stale.isFull(target.id()); row = rows.next()) {
                if (mayHaveMissedOne.test(row) && !hasChangedMoreThan(target, row, 0)) {
                    stale = stale.with(target.delete(row));
                }
            }
        }
    }

    /** Gives the committed rows that have had no change since. */
    public void forEachUntouchedRow(Target target, Consumer<Object[]> action) {
        forEachOldRow(target, row -> {
            if (!hasChangedMoreThan(target, row, 0)) {
                action.accept(row);
            }
        });
    }

    /** Says that the rows which are stale now may have missed records that were never read. */
    public void noteLostRecords(Target target) {
        stale = stale.withLossIn(target.id());
    }

    /** Whether {@link #noteLostRecords} held as of the last commit. */
    public boolean hadLostRecords(Target target) {
        return record().hasLostRecordsOf(target.id());
    }

    public boolean hasStaleRows(Target target) {
        return stale.keys().containsKey(target.id());
    }

    /** Whether so many changes were rejected that {@link #current} trusts no row, until the table is truncated. */
    public boolean hasLostTrackOfStaleRows(Target target) {
        return stale.isFull(target.id());
    }

    /** Keeps a record in the table of rejects, or stops the source if it has none. */
    public void reject(Target target, String place, String record, Unreadable why) {
        target.requireRejectable(place, why);
        Rejects table = rejects.orElseThrow(() -> why.stopAt(place));
        batch.addReject(table.row(name(), place, record, why.getMessage()));
    }

    /** The row with this one's key, after all that has been added. It is for columns that a change leaves out. */
    public Object[] current(Target target, Object[] keyRow) {
        RowChange key = target.delete(keyRow);
        if (stale.mayHold(key)) {
            throw stale.hasLossIn(target.id()) ? Unreadable.afterLostRecords() : Unreadable.afterRejectedChange();
        }
        return latestRow(target, keyRow)
                .orElseThrow(() ->
                        new Unreadable("it leaves a large value unchanged, but " + target.name() + " has no such row"));
    }

    /** As {@link #current}, for a reader that knows by itself that the row is not stale. */
    public Optional<Object[]> latestRow(Target target, Object[] keyRow) {
        RowChange key = target.delete(keyRow);
        Optional<RowChange> pending =
                batch.latestLike(key).or(() -> hiddenRowsOf(target).flatMap(rows -> rows.latestOf(key.key())));
        return pending.isPresent()
                ? pending.filter(change -> !change.deletes()).map(target::rowOf)
                : committedRow(target, keyRow);
    }

    /** The reader closes it. */
    public ScratchMap scratchMap() {
        return database.scratchMap(_ -> {});
    }

    /** Whether what has been added since the last commit leaves a row with this one's key. */
    public boolean hasWritten(Target target, Object[] keyRow) {
        return batch.latestLike(target.delete(keyRow))
                .filter(change -> !change.deletes())
                .isPresent();
    }

    /** Whether the row with this one's key has been written or deleted more than so many times since the last commit. */
    public boolean hasChangedMoreThan(Target target, Object[] keyRow, int times) {
        return batch.hasMoreLike(target.delete(keyRow), times);
    }

    /** The row with this one's key as of the last commit. */
    public Optional<Object[]> committedRow(Target target, Object[] keyRow) {
        try (RowCursor found = target.scanKeyOf(committed(), keyRow)) {
            UnfilledRows values = unfilled.get(target.table().store().id());
            return Optional.ofNullable(found.next()).map(row -> values == null ? row : values.complete(row));
        }
    }

    /** The first of these rows whose key the table had at the last commit. It asks for all at once, and waits for no epoch. */
    public Optional<Object[]> firstCommitted(Target target, List<Object[]> keyRows) {
        if (keyRows.isEmpty()) {
            return Optional.empty();
        }
        boolean[] present = database.findKeys(
                        target.table().store(),
                        keyRows.stream().map(row -> target.delete(row).key()).toList())
                .present();
        return IntStream.range(0, present.length)
                .filter(at -> present[at])
                .mapToObj(keyRows::get)
                .findFirst();
    }

    /** Whether, as of the last commit, the last change of the row with this one's key may have been rejected. */
    public boolean wasStale(Target target, Object[] keyRow) {
        return record().staleRows().orElse(StaleRows.NONE).mayHold(target.delete(keyRow));
    }

    /**
     * Puts a row back as it was at the last commit, in a table that is being replaced, as its new version is rejected.
     *
     * @param isStale whether the old row may lack a large value of the new version
     * @return whether there was an old row, and it is not stale
     */
    public boolean keep(Target target, Supplier<Object[]> keyRow, Predicate<Object[]> isStale) {
        try {
            RowChange key = target.delete(keyRow.get());
            Optional<Object[]> old = committedRow(target, keyRow.get());
            old.map(target::upsert)
                    .filter(row -> !late.isLate(row))
                    .ifPresent(row -> batch.repeat(() -> batch.add(row)));
            if (old.filter(isStale).isPresent()) {
                stale = stale.with(key);
                return false;
            }
            return old.isPresent();
        } catch (Unreadable _) {
            // No row has a key that is unreadable.
            return false;
        }
    }

    public boolean holdsRows(Target target) {
        return holdsRow(target, _ -> true);
    }

    public boolean holdsRow(Target target, Predicate<Object[]> test) {
        try (RowCursor rows = target.scanAll(committed())) {
            Object[] row = rows.next();
            while (row != null && !test.test(row)) {
                row = rows.next();
            }
            return row != null;
        }
    }

    /** Deletes all rows as part of the open transaction. */
    public void truncate(Target target) {
        forgetStaleRows(target);
        watches.forEach(watch -> watch.noteTruncation(target.table().store().id()));
        hiddenRowsOf(target).ifPresent(HiddenRows::clear);
        batch.deleteOwnRows(target.table().store().id());
        forEachOldRow(target, row -> add(target.delete(row)));
    }

    /** The same, for a table that the open transaction reads again. Only the rows that differ are written. */
    public void replace(Target target) {
        forgetStaleRows(target);
        watches.forEach(watch -> watch.noteTruncation(target.table().store().id()));
        endFill(target);
        unfilled.remove(target.table().store().id());
        compareWithOldRows(target, true);
    }

    /** The same, but the rows that do not come again stay. */
    public void overwrite(Target target) {
        compareWithOldRows(target, false);
    }

    /** For such a table, if it has totals. Until the next commit no other row comes due. The caller closes it. */
    public DueRows dueRows(Target target) {
        var rows = new DueRows(target, scratchMap());
        try {
            forEachOldRow(target, row -> {
                RowChange old = target.encode(row);
                rows.addOld(old, late.isLate(old));
            });
            return rows;
        } catch (RuntimeException e) {
            rows.close();
            throw e;
        }
    }

    /** Whether the row is behind its table's frontier. */
    public boolean isLate(Target target, Object[] row) {
        return late.isLate(target.unchecked(row));
    }

    private void compareWithOldRows(Target target, boolean deletesTheRest) {
        batch.replace(
                target.table().store().id(),
                deletesTheRest,
                old -> forEachOldRow(target, row -> {
                    if (batch.latestLike(target.delete(row)).isEmpty()) {
                        // One that is about to expire must stay until then, or its totals would lack it.
                        Optional.of(target.encode(row))
                                .filter(kept -> !late.isLate(kept))
                                .ifPresent(old::addOld);
                    }
                }));
    }

    private void forEachOldRow(Target target, Consumer<Object[]> action) {
        try (RowCursor rows = target.scanAll(committed())) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                action.accept(row);
            }
        }
        // A long copy may follow, and the shards should not have to keep this point for it.
        releaseSnapshot();
    }

    /** What has been added so far may be committed without what follows. */
    public void endTransaction() {
        batch.endTransaction();
        wholeStale = stale;
    }

    public boolean hasPending() {
        return !batch.isEmpty();
    }

    /** Whether enough has gathered, or for long enough, that it should be committed though more is at hand. */
    public boolean isDue() {
        return batch.isDue();
    }

    /** Says where the origin ended at this time. {@code isCommitted} tells when all up to there has been committed. */
    public void noteEnd(long atMillis, BooleanSupplier isCommitted) {
        noteEnd(atMillis, atMillis, isCommitted);
    }

    /** The same, for topics that were then known to have their database's commits only up to {@code provedAtMillis}. */
    public void noteEnd(long atMillis, long provedAtMillis, BooleanSupplier isCommitted) {
        clock.mark(atMillis, isCommitted);
        originClock.mark(provedAtMillis, isCommitted);
    }

    /** All that the reader could have read at this time is committed. Behind a connector, the database may have had more. */
    public long currentAtMillis() {
        return clock.currentAtMillis();
    }

    /** The time as of which the source's status calls its tables current. */
    public long originCurrentAtMillis() {
        return originClock.currentAtMillis();
    }

    /** Whether a commit is worth making only to note the time. */
    public boolean isTimeDue() {
        return originClock.currentAtMillis() - record().currentAtMillis() > NOTE_TIME_EVERY.toMillis();
    }

    /** Commits the transactions that have ended, which must be all those before {@code position}, and drops the rest. */
    public void commit(Object position) {
        requireNoObjection();
        Optional<Inheritance> left = record().inheritance().flatMap(this::settle);
        takeOverWrittenTables();
        write(
                record().advance(
                                position,
                                batch.wholeChanges(),
                                batch.wholeRejects(),
                                targets.values(),
                                target -> isFilling(target) && !filled.contains(target),
                                wholeStale)
                        .with(left),
                batch);
        filling.removeAll(filled);
        filled.forEach(target -> unfilled.remove(target.table().store().id()));
        rollBack();
    }

    /**
     * Another source may have followed a table before, and would go on from its position if it were declared again. That is no longer true of
     * the table once this one has written to it, so the other forgets the table first.
     */
    private void takeOverWrittenTables() {
        for (Target target : targets.values()) {
            if (!takenOver.contains(target)
                    && batch.writes(target.table().store().id())) {
                register.names().stream()
                        .filter(other -> !other.equals(name()))
                        .filter(other -> register.read(other)
                                .record()
                                .filter(record -> record.hasPositionFor(target.id()))
                                .isPresent())
                        .forEach(other ->
                                register.update(other, record -> record.map(found -> found.withoutTable(target.id()))));
                takenOver.add(target);
            }
        }
    }

    /** Gives what is left of it after this commit, or stops the source for good if that would lose some of its rows. */
    private Optional<Inheritance> settle(Inheritance inheritance) {
        var settled = new HashSet<>(inheritance.settled());
        var lost = new ArrayList<String>();
        List<Target> followed =
                record().spec().tables().keySet().stream().map(this::target).toList();
        for (Target target : followed) {
            if (!settled.contains(target.id())
                    && batch.writes(target.table().store().id())) {
                settled.add(target.id());
                inheritedRows(target)
                        .flatMap(rows -> rows.lostBy(batch, committed()))
                        .ifPresent(lost::add);
            }
        }
        if (lost.isEmpty()) {
            return Optional.of(new Inheritance(settled, Optional.empty()))
                    .filter(_ -> !followed.stream().map(Target::id).allMatch(settled::contains));
        }
        Halt stop = Halt.stopped("rows from an earlier release differ from the origin's, and clients may have written"
                + " them; save what you need with COPY TO, and run shunt reset-source to replace them: "
                + String.join("; ", lost));
        rollBack();
        write(
                record().with(Optional.of(new Inheritance(inheritance.settled(), Optional.of(stop.getMessage())))),
                batch);
        throw stop;
    }

    /** Drops all that has been added since the last commit. */
    public void rollBack() {
        close();
        begin();
    }

    private void begin() {
        batch = new PendingChanges(database);
        filled.clear();
        stale = record().staleRows().orElse(StaleRows.NONE);
        wholeStale = stale;
    }

    /** Also ends a run that has been superseded, which an idle one would not otherwise notice. */
    public void report(State state, String detail, Optional<Long> lag) {
        Map<String, Catalog.Writable> live = database.recentCatalog().tables();
        if (Thread.currentThread().isInterrupted()
                || register.version(name()) > entry.version()
                || !targets.values().stream()
                        .allMatch(target -> live.containsKey(target.name())
                                && target.isOf(live.get(target.name()), asWritten(live.get(target.name()))))) {
            throw Halt.superseded();
        }
        streamsFrom = streamsFrom.filter(_ -> state == State.STREAMING);
        if (state != State.STREAMING || shown == State.STREAMING) {
            shown = state;
        } else if (isStreamReadable()) {
            noteCopied();
            shown = state;
        }
        observer.accept(new ReaderActivity(shown, detail, lag, originClock.currentAtMillis(), tables()));
    }

    /** Until this has been logged, readers are told that the tables may lack rows. What has been added stays as it is. */
    private void noteCopied() {
        SourceRecord whole = record().withCopied(targets.values());
        if (!whole.equals(record())) {
            try (var nothing = new PendingChanges(database)) {
                write(whole, nothing);
            }
        }
    }

    private boolean isStreamReadable() {
        streamsFrom = streamsFrom.or(() -> Optional.of(lastCommit));
        try (Snapshot snapshot = database.latestSnapshot(CommitPoint.START, false)) {
            return loadInto(snapshot)
                    .map(UnfinishedLoad::from)
                    .orElse(snapshot.point())
                    .covers(streamsFrom.get());
        }
    }

    private Optional<UnfinishedLoad> loadInto(Snapshot snapshot) {
        return snapshot.unfinishedLoad().filter(load -> !Collections.disjoint(load.affected(), targets.keySet()));
    }

    @Override
    public void close() {
        batch.close();
        late.release();
        inherited.values().forEach(InheritedRows::close);
        inherited.clear();
        releaseSnapshot();
    }

    private void releaseSnapshot() {
        if (committed != null) {
            committed.close();
            committed = null;
        }
    }

    private void write(SourceRecord record, PendingChanges changes) {
        Register.Entry next = entry.next(Optional.of(record.currentAt(originClock.currentAtMillis())));
        if (Thread.currentThread().isInterrupted()) {
            throw Halt.superseded();
        }
        lastCommit =
                register.write(next, offset -> changes.commit(tables(), offset)).orElseThrow(Halt::superseded);
        entry = next;
    }

    private List<Catalog.Writable> tables() {
        return targets.values().stream().map(Target::table).toList();
    }

    private Snapshot committed() {
        if (committed == null) {
            long start = System.nanoTime();
            committed = database.latestSnapshot(CommitPoint.START, true);
            if (loadInto(committed).isPresent()) {
                releaseSnapshot();
                committed = database.flushedSnapshot();
            }
            // Or the wait for an epoch would itself make the batch due, and each transaction would wait for another.
            batch.gatherFor(Duration.ofNanos(Math.min(2 * (System.nanoTime() - start), LONGEST_GATHERING.toNanos())));
        }
        return committed;
    }
}
