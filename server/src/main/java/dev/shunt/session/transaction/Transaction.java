package dev.shunt.session.transaction;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Load;
import dev.shunt.database.ScratchMap;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.security.Requester;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection's current transaction. The same object serves each in turn; {@link #discard} lies between them. */
public final class Transaction {
    private static final Logger LOG = LoggerFactory.getLogger(Transaction.class);

    /** From here on, files are cheaper than the log. */
    private static final long LOAD_BYTES = 1 << 20;

    /** A statement of so many rows may never find a moment in which nobody writes any of them. */
    private static final long MANY_ROWS = 1_000;

    /** A load that reserves its place holds up other writers, so plain tries come first. */
    private static final int REFUSALS_BEFORE_LOAD = 4;

    /** Of keys. So many make a round trip worth its while, and take little memory. */
    private static final long MOST_UNCOUNTED_BYTES = 8 << 10;

    private final Database database;
    private final Cancellation cancellation;
    private final WriteMemory.Account memory;
    private final Map<StoreId, CommitPoint> missedAt = new HashMap<>();
    private final Set<OpenCursor> cursors = new HashSet<>();
    /** The definitions that its rows were checked against. */
    private final Map<String, Catalog.Writable> tables = new LinkedHashMap<>();

    private final SequencedSet<Runnable> rights = new LinkedHashSet<>();

    private final Map<StoreId, CommitPoint> lastWrites = new HashMap<>();

    private Isolation isolation = Isolation.READ_COMMITTED;
    private boolean readOnly;
    private boolean readsBackup;
    private WriteBuffer buffer;
    private final CountedRows counted;
    private UncountedDeletions uncounted = new UncountedDeletions();
    private boolean lastLoadMiscounted;
    private boolean manyRowsConflicted;

    /** The one snapshot of a repeatable read once it has been needed, or of a {@link #rerun}, and otherwise null. */
    private Snapshot held;

    /** What statements have read from {@link #held}, if that lies within a large load. Empty until the first has. */
    private Optional<Set<String>> readDuringLoad = Optional.empty();

    /** No read on this connection is older, so that it sees its own writes. */
    private CommitPoint lastCommit = CommitPoint.START;

    private boolean lastCommitWasStale;

    /** Whether the statement that is running has committed some writes. */
    private boolean justCommitted;

    /** The last transaction's load, if its commit met a conflict. */
    private Optional<Load> conflicted = Optional.empty();

    public Transaction(Database database, WriteMemory memory, Cancellation cancellation) {
        this.database = database;
        this.cancellation = cancellation;
        this.memory = memory.open(cancellation);
        this.buffer = new WriteBuffer(database, this.memory::charge, LOAD_BYTES);
        this.counted = new CountedRows(database, cancellation, this.memory::charge);
    }

    public Isolation isolation() {
        return isolation;
    }

    public boolean isReadOnly() {
        return readOnly;
    }

    public void setModes(Isolation newIsolation, boolean newReadOnly) {
        if (!isUntouched() && (newIsolation != isolation || (readOnly && !newReadOnly))) {
            throw new SqlException(SqlState.TRANSACTION_ACTIVE, "transaction modes must be set before any query");
        }
        isolation = newIsolation;
        readOnly = newReadOnly;
    }

    /** Until it ends, the transaction reads this part of a backup and writes nothing. */
    public void confineTo(String backupPart) {
        if (!isUntouched()) {
            throw new SqlException(SqlState.TRANSACTION_ACTIVE, "a backup's part must be set before any query");
        }
        setModes(Isolation.REPEATABLE_READ, true);
        held = cancellation.interruptibly(() -> database.backupPart(backupPart));
        readsBackup = true;
    }

    public boolean readsBackup() {
        return readsBackup;
    }

    /** Whether discarding it would lose nothing that a statement has done. */
    public boolean isUntouched() {
        return held == null && !hasWrites() && !counted.hasLooked() && uncounted.isEmpty() && missedAt.isEmpty();
    }

    public boolean hasWrites() {
        return buffer.size() > 0;
    }

    /** The catalog for a statement that reads no rows. Unless a snapshot is held, it may be a little out of date. */
    public Catalog recentCatalog() {
        return holdsSnapshot() || lastCommitWasStale ? currentCatalog() : database.recentCatalog();
    }

    public Catalog currentCatalog() {
        if (holdsSnapshot()) {
            return held().catalog();
        }
        try (Snapshot snapshot = cancellation.interruptibly(() -> database.latestSnapshot(CommitPoint.START, false))) {
            return snapshot.catalog();
        }
    }

    /** For a result that rests on the {@link #recentCatalog}, and that no commit will check. It takes a round trip. */
    public void requireCurrent(Catalog.Writable table) {
        if (!table.equals(currentCatalog().tables().get(table.definition().name()))) {
            throw new RedefinedException();
        }
    }

    /** Shows only what is committed; see {@link #withOwnWrites}. */
    public Snapshot snapshotForQuery() {
        return holdsSnapshot() ? new BorrowedSnapshot(held()) : pinPublished();
    }

    /** Covers all acknowledged writes, as one that it missed would be a certain conflict. */
    public Snapshot snapshotForWrite() {
        return holdsSnapshot() ? new BorrowedSnapshot(held()) : pinFlushed();
    }

    /**
     * As {@link #snapshotForWrite}, for a statement that reads no rows but these. It waits for no epoch. Empty if it would have to, or if the
     * statement's catalog is out of date.
     *
     * @param inTurn as for {@link Database#findRows}
     */
    public Optional<KeyedSnapshot> snapshotOf(NamedRows rows, boolean inTurn) {
        if (holdsSnapshot()) {
            return Optional.empty();
        }
        Optional<Database.LatestRows> found =
                cancellation.interruptibly(() -> database.findRows(rows.encoded(), inTurn));
        if (found.isPresent() && !found.get().published().catalog().equals(rows.catalog())) {
            found.get().published().close();
            return Optional.empty();
        }
        found.ifPresent(latest -> hasSeen(rows.table().store().id(), latest.point()));
        return found.map(latest -> new KeyedSnapshot(rows, latest));
    }

    Database database() {
        return database;
    }

    Cancellation cancellation() {
        return cancellation;
    }

    /** These names, and those that earlier statements have read from a held snapshot within a large load. */
    public Set<String> readAtOnePointWith(Collection<String> names) {
        var all = new HashSet<>(names);
        readDuringLoad.ifPresent(all::addAll);
        return all;
    }

    /** Says that a statement reads these from a snapshot within a large load. */
    public void noteRead(Collection<String> names) {
        if (holdsSnapshot()) {
            readDuringLoad = Optional.of(readAtOnePointWith(names));
        }
    }

    /**
     * Waits for the large transaction that is unfinished at this point. A held snapshot moves there, unless the client
     * has already seen it.
     */
    public Snapshot snapshotAfterLoad(CommitPoint point) {
        if (!holdsSnapshot()) {
            return cancellation.interruptibly(() -> database.snapshot(point));
        } else if (readDuringLoad.isPresent() || hasWrites()) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "a large transaction is being applied, so this cannot be read at the same point as what came before; run it again");
        }
        releaseSnapshots();
        held = cancellation.interruptibly(() -> database.snapshot(point));
        return new BorrowedSnapshot(held);
    }

    /** The point of this connection's last commit to any table. */
    public CommitPoint lastWrite() {
        return lastWrites.isEmpty() ? CommitPoint.START : Collections.max(lastWrites.values());
    }

    /** The point of this connection's last commit to the table. */
    public CommitPoint lastWriteTo(StoreId table) {
        return lastWrites.getOrDefault(table, CommitPoint.START);
    }

    /** Lays the changes made so far to the tables of these names over a snapshot. Later ones will not show in it. */
    public Snapshot withOwnWrites(Snapshot committed, Collection<String> names) {
        if (!hasWrites()) {
            return committed;
        }
        var ownRows = new HashMap<StoreId, OwnRows>();
        tables.forEach((name, table) -> {
            if (names.contains(name)) {
                buffer.changesOf(table.store().id())
                        .ifPresent(rows -> ownRows.put(table.store().id(), rows));
            }
        });
        return new OwnWritesSnapshot(committed, List.copyOf(tables.values()), ownRows, buffer.size());
    }

    /** Makes later statements see every write that has been acknowledged by now, unless a snapshot is already held. */
    public <T> T flush(Function<Snapshot, T> inspection) {
        try (Snapshot flushed = cancellation.interruptibly(() -> database.flush(lastCommit))) {
            lastCommit = Collections.max(List.of(lastCommit, flushed.point()));
            return inspection.apply(flushed);
        }
    }

    /** The result closes the snapshot with the rows, at the latest when the transaction ends. */
    public RowCursor keepOpen(RowCursor rows, Snapshot snapshot) {
        var cursor = new OpenCursor(rows, snapshot);
        cursors.add(cursor);
        return cursor;
    }

    /** Pulls a row in a way that cancelling the statement can stop. */
    public Object[] nextRow(RowCursor rows) {
        return cancellation.interruptibly(rows::next);
    }

    /** Gives what undoes the writes from now on, and closes the cursors that are opened from now on. */
    public Runnable savepoint() {
        WriteBuffer.Mark mark = buffer.mark();
        Set<OpenCursor> earlier = Set.copyOf(cursors);
        boolean wasReadOnly = readOnly;
        int earlierRights = rights.size();
        return () -> {
            buffer.rollBackTo(mark);
            while (rights.size() > earlierRights) {
                rights.removeLast();
            }
            counted.keepBelow(buffer.size());
            List.copyOf(cursors).stream()
                    .filter(cursor -> !earlier.contains(cursor))
                    .forEach(OpenCursor::close);
            readOnly = wasReadOnly;
        };
    }

    /** Gives what frees the locks that are taken from now on. */
    public Runnable markLocks() {
        return counted.markLocks();
    }

    /** Whether the large transaction that began after this point has a client that still waits for it. */
    public boolean isLoadAwaited(CommitPoint from) {
        return cancellation.interruptibly(() -> database.isLoadAwaited(from));
    }

    public void requireWritable() {
        if (readOnly) {
            throw new SqlException(SqlState.READ_ONLY_TRANSACTION, "cannot write in a read-only transaction");
        } else if (isolation == Isolation.SERIALIZABLE) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a SERIALIZABLE transaction can only read; use REPEATABLE READ to write");
        }
    }

    /** {@code right} is run before the commit, however much later that comes, and refuses it by throwing. */
    public void relyOn(Runnable right) {
        rights.add(right);
    }

    /** Must come before a statement's changes to this table. */
    public void include(Catalog.Writable table) {
        Catalog.Writable earlier = tables.putIfAbsent(table.definition().name(), table);
        if (earlier != null && !earlier.equals(table)) {
            throw new RedefinedException();
        }
    }

    /**
     * Deletes distinct keys, and counts the rows that they find after all acknowledged writes and its own. That takes a round trip, so it is
     * left until {@link #countDeletions}, which must come before anything but another blind write.
     */
    public void delete(Store.Table table, List<RowChange> deletions, RowCount count) {
        deletions.forEach(this::countEarlierDeletionOf);
        byte[][] ownRows = buffer.lastRowsOf(table.id(), deletions);
        for (int i = 0; i < ownRows.length; i++) {
            RowChange deletion = deletions.get(i);
            byte[] own = ownRows[i];
            if (own != null && own.length > 0) {
                write(deletion);
                count.add();
            }
            if (own == null || own.length > 0) {
                uncounted.add(new UncountedDeletions.Deletion(table, deletion, count), own != null);
            }
        }
        if (uncounted.bytes() >= MOST_UNCOUNTED_BYTES) {
            countDeletions();
        }
    }

    public boolean hasUncountedDeletions() {
        return !uncounted.isEmpty();
    }

    /** If it throws, the first DELETE that had no count yet has failed, and all that followed it must be rolled back. */
    public void countDeletions() {
        if (uncounted.isEmpty()) {
            return;
        }
        UncountedDeletions due = uncounted;
        uncounted = new UncountedDeletions();
        due.count(counted, this::deleteCommitted);
    }

    private void deleteCommitted(UncountedDeletions.Deletion deletion, boolean hasRow, CommitPoint point) {
        if (held != null) {
            // With a snapshot held, every write depends on its key anyway.
            write(deletion.change());
        } else if (hasRow) {
            counted.add(new CountedRows.Count(
                    buffer.size(), deletion.table(), deletion.change().key(), point));
            write(deletion.change());
        }
        if (!hasRow) {
            // It is not written, so that a row which comes meanwhile stays. Reads must not show its old one.
            hasSeen(deletion.table().id(), point);
        }
    }

    private void hasSeen(StoreId table, CommitPoint point) {
        lastCommit = Collections.max(List.of(lastCommit, point));
        lastWrites.put(table, lastCommit);
    }

    /** Changes of different keys may pass each other, but not those of one. */
    private void countEarlierDeletionOf(RowChange change) {
        if (uncounted.hasKeyOf(change)) {
            countDeletions();
        }
    }

    public void write(RowChange change) {
        Write.checkSize(change, Write.MAX_ROW_BYTES);
        add(change);
    }

    /** Writes a row of a backup, which may be larger than a new one. It is copied several times on its way to a file. */
    public void restore(RowChange change) {
        makeRoom(change.row().length);
        add(change);
    }

    private void add(RowChange change) {
        Supervision.nextRow();
        cancellation.check();
        countEarlierDeletionOf(change);
        buffer.add(change);
        if (held != null) {
            // The client may have worked this row out from what it read, so the first of two writers must win.
            buffer.add(new Write.KeyRead(change.table(), change.key(), held.point()));
        }
    }

    /** Writes a change that is right only if nobody else has written its key since the point. */
    public void writeIfUnchanged(RowChange change, CommitPoint readAt) {
        write(change);
        if (held == null) {
            dependOn(change.table(), change.key(), readAt);
        }
    }

    /** Says that an UPDATE or a DELETE at this point may have looked for a row that was not there. */
    public void mayHaveMissedRows(StoreId table, CommitPoint readAt) {
        missedAt.putIfAbsent(table, readAt);
    }

    /** "Update, or else insert" must not overwrite a row that came between the two. In PostgreSQL that INSERT would fail. */
    public void guardAgainstMissedRow(RowChange insertion) {
        CommitPoint readAt = missedAt.get(insertion.table());
        if (readAt != null) {
            dependOn(insertion.table(), insertion.key(), readAt);
        }
    }

    public void dependOn(StoreId table, byte[] key, CommitPoint readAt) {
        buffer.add(new Write.KeyRead(table, key, readAt));
    }

    /** Counts other memory that a write holds until the transaction ends. */
    public void charge(long bytes) {
        memory.charge(bytes);
    }

    /** For what a statement must remember of each row. The caller closes it. */
    public ScratchMap scratchMap() {
        return database.scratchMap(memory::charge);
    }

    /** As {@link #makeRoom}, for the bound form of a statement and the keys that it names. */
    public void makeRoomToBind(long bytes) {
        memory.borrowToBind(bytes);
    }

    public boolean isOverdrawn() {
        return memory.isOverdrawn();
    }

    /** Waits until there is room for memory that only the current statement needs. */
    public void makeRoom(long bytes) {
        memory.borrow(bytes);
    }

    /** Ends the transaction, whatever the outcome. If it was refused, so that it may be run again, gives the reason. */
    public Optional<SqlException> commit() {
        try {
            countDeletions();
            requireRights();
        } catch (RuntimeException e) {
            discard();
            throw e;
        }
        // Only a commit shows that a DELETE which found nothing has looked in the live table.
        if (!hasWrites() && !counted.hasLooked()) {
            discard();
            return Optional.empty();
        }
        return commitBy(() -> requester().call(() -> counted.commit(buffer, List.copyOf(tables.values()))));
    }

    /** For a commit that several transactions share. Empty if they have become a load. */
    Optional<List<RowChange>> changesToCommit() {
        requireRights();
        return buffer.changesInMemory();
    }

    Requester requester() {
        return Requester.current().relyingOn(List.copyOf(rights));
    }

    private void requireRights() {
        rights.forEach(Runnable::run);
    }

    /** As {@link #commit}, where {@code sender} sees to it that the changes are sent. */
    Optional<SqlException> commitBy(Supplier<Database.Outcome> sender) {
        try {
            releaseSnapshots();
            Database.Outcome outcome = send(sender);
            lastCommitWasStale = outcome instanceof Database.Outcome.StaleCatalog;
            conflicted = buffer.load().filter(_ -> outcome instanceof Database.Outcome.Conflict);
            lastLoadMiscounted = buffer.load().isPresent()
                    && (outcome instanceof Database.Outcome.Recount || (conflicted.isPresent() && counted.hasLooked()));
            manyRowsConflicted = buffer.size() >= MANY_ROWS
                    && (outcome instanceof Database.Outcome.Conflict || outcome instanceof Database.Outcome.Recount);
            return switch (outcome) {
                case Database.Outcome.Committed(CommitPoint point) -> {
                    justCommitted = true;
                    lastCommit = point;
                    tables.values()
                            .forEach(table -> lastWrites.put(table.store().id(), point));
                    yield Optional.empty();
                }
                case Database.Outcome.Conflict _, Database.Outcome.Recount _ ->
                    Optional.of(new SqlException(
                            SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update"));
                case Database.Outcome.StaleCatalog _ -> Optional.of(new RedefinedException());
                case Database.Outcome.Late late -> throw new IllegalStateException("The gateway has passed on " + late);
                case Database.Outcome.LoadLost _ ->
                    Optional.of(new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "the nodes changed or were out of touch while the rows were on their way; run it again"));
            };
        } finally {
            discard();
        }
    }

    /** Whether the commit that has just been refused was a large one, of which a DELETE's count had become untrue. */
    public boolean lastLoadMiscounted() {
        return lastLoadMiscounted;
    }

    /** The client has been told of the last commit, so errors from here on are about something else. */
    public void commitReported() {
        justCommitted = false;
    }

    /** What to tell the client of an error. With any state but one, it would take it that nothing was committed. */
    public SqlException reportable(SqlException error) {
        return justCommitted
                ? new SqlException(
                        SqlState.OUTCOME_UNKNOWN, "the transaction was committed, but then: " + error.getMessage())
                : error;
    }

    /**
     * Prepares for the statement whose commit has just been refused to run again. A large one would only meet another
     * conflict, so it goes ahead of the other writers. The commit must follow without waiting for the client.
     *
     * @param refusals how often the statement has been refused by now
     */
    public void rerun(int refusals) {
        if (conflicted.isEmpty() && manyRowsConflicted && refusals >= REFUSALS_BEFORE_LOAD) {
            // Only a load can go ahead, so it becomes one however few bytes it has.
            buffer = new WriteBuffer(database, memory::charge, 0);
        }
        conflicted.ifPresent(load -> {
            conflicted = Optional.empty();
            Load.Rerun rerun = cancellation.interruptibly(() -> load.rerun(memory::charge));
            buffer = new WriteBuffer(database, memory::charge, rerun.load());
            held = rerun.snapshot();
        });
    }

    public void discard() {
        readsBackup = false;
        try {
            releaseSnapshots();
        } finally {
            buffer.close();
            buffer = new WriteBuffer(database, memory::charge, LOAD_BYTES);
            tables.clear();
            rights.clear();
            missedAt.clear();
            uncounted = new UncountedDeletions();
            counted.clear();
            memory.releaseAll();
        }
    }

    private void releaseSnapshots() {
        List.copyOf(cursors).forEach(OpenCursor::close);
        readDuringLoad = Optional.empty();
        if (held != null) {
            Snapshot released = held;
            held = null;
            released.close();
        }
    }

    public boolean holdsSnapshot() {
        return held != null || isolation == Isolation.REPEATABLE_READ || isolation == Isolation.SERIALIZABLE;
    }

    private Snapshot held() {
        if (held == null) {
            boolean mayWrite = !readOnly && isolation == Isolation.REPEATABLE_READ;
            held = mayWrite ? pinFlushedAndWhole() : pinPublished();
        }
        return held;
    }

    /** One from which everything can be read, since a transaction that has written cannot move on to another. */
    private Snapshot pinFlushedAndWhole() {
        Snapshot latest = pinFlushed();
        if (latest.unfinishedLoad().filter(load -> !load.unreadable().isEmpty()).isEmpty()) {
            return latest;
        }
        latest.close();
        return cancellation.interruptibly(database::flushedSnapshot);
    }

    private Snapshot pinPublished() {
        return cancellation.interruptibly(() -> database.latestSnapshot(lastCommit, false));
    }

    private Snapshot pinFlushed() {
        return cancellation.interruptibly(() -> database.latestSnapshot(lastCommit, true));
    }

    private static Database.Outcome send(Supplier<Database.Outcome> sender) {
        try {
            return sender.get();
        } catch (SqlException | Supervision.Abort e) {
            throw e;
        } catch (RuntimeException e) {
            // Any other error would tell the client that nothing was committed.
            LOG.error("A commit failed unexpectedly", e);
            throw new SqlException(SqlState.OUTCOME_UNKNOWN, "the transaction may or may not be committed: " + e);
        }
    }

    private final class OpenCursor implements RowCursor {
        private final RowCursor rows;
        private final Snapshot snapshot;
        private boolean closed;
        private boolean ended;

        OpenCursor(RowCursor rows, Snapshot snapshot) {
            this.rows = rows;
            this.snapshot = snapshot;
        }

        @Override
        public Object[] next() {
            if (closed) {
                throw new SqlException(
                        SqlState.UNDEFINED_PORTAL,
                        "the portal has been closed, by an error or the end of its transaction");
            }
            try {
                Object[] row = ended ? null : nextRow(rows);
                ended = row == null;
                return row;
            } catch (RuntimeException failure) {
                // A savepoint may let the transaction go on, but this cursor has lost its place.
                close();
                throw failure;
            }
        }

        @Override
        public void close() {
            closed = true;
            if (cursors.remove(this)) {
                try (snapshot) {
                    rows.close();
                }
            }
        }
    }
}
