package dev.shunt.session;

import dev.shunt.admin.Json;
import dev.shunt.admin.UserApi;
import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.database.Changelog;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Counts;
import dev.shunt.database.Database;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Database.TableKeys;
import dev.shunt.database.Freeze;
import dev.shunt.database.Load;
import dev.shunt.database.RowLocks;
import dev.shunt.database.ScratchMap;
import dev.shunt.database.SetAside;
import dev.shunt.database.Snapshot;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.StaleTable;
import dev.shunt.database.UncopiedTable;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Grants;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.security.Requester;
import dev.shunt.sql.GraphReader;
import dev.shunt.topology.Format;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Base tables in memory, as awkward as the interface allows: a commit is published only when a reader insists, every
 * store has a dropped slot, and the recent catalog lags until a snapshot is taken. Each table {@code t} has a view
 * {@code t_view} that is computed on read.
 */
public final class FakeDatabase implements Database {
    private static final long MAX_WRITE_BYTES = 8 << 20;

    private record Key(StoreId table, ByteBuffer bytes) {}

    private record Row(RowChange change, long writtenAt) {}

    private record LargeLoad(String table, CommitPoint from, Map<Key, Row> before, boolean hasTwins) {}

    private volatile int featureLevel = Format.featureLevel();
    private final Map<String, SourceOffset> sourceOffsets = new HashMap<>();
    private final AtomicInteger openSnapshots = new AtomicInteger();
    private final AtomicInteger openLoads = new AtomicInteger();
    private final AtomicInteger snapshotsTaken = new AtomicInteger();
    private final AtomicLong rowsScanned = new AtomicLong();
    private final Map<String, StoreId> storeIds = new HashMap<>();
    private final List<Integer> keysLocked = new CopyOnWriteArrayList<>();
    private final Map<Key, Long> deletedAt = new HashMap<>();
    private Map<Key, Row> committed = Map.of();
    private long position;
    private Map<Key, Row> published = Map.of();
    private long publishedPosition;
    private Catalog catalog = Catalog.EMPTY;
    private Catalog recent;
    private Write lastWrite;
    private long loadedAt;
    private int doubts;
    private volatile boolean reserved;
    private volatile boolean loadsAreAwaited = true;
    private volatile List<SetAside> setAside = List.of();
    private volatile Optional<Freeze> rebuild = Optional.empty();
    private volatile List<UncopiedTable> uncopied = List.of();
    private volatile List<StaleTable> stale = List.of();
    private volatile Optional<Long> secondsLate = Optional.empty();
    private Optional<LargeLoad> largeLoad = Optional.empty();
    private Runnable beforeCommit = () -> {};
    private volatile Runnable beforeRows = () -> {};
    private Runnable beforeLookup = () -> {};
    private volatile Runnable beforeRow = () -> {};
    private volatile Runnable beforeLoadedRow = () -> {};
    private volatile BooleanSupplier renewal = () -> false;

    public FakeDatabase(String tables) {
        define(tables);
        recent = catalog;
    }

    /** A table keeps its rows if it only gains columns at its end. */
    public synchronized void define(String sql) {
        var tables = new HashMap<String, Catalog.Writable>();
        var relations = new HashMap<String, Catalog.Readable>();
        var graph = new GraphReader().read(List.of(new SourceFile("tables.sql", sql)));
        for (TableDefinition table : graph.tables()) {
            StoreId id = storeIds.computeIfAbsent(table.name(), _ -> new StoreId(storeIds.size()));
            List<Integer> slots =
                    IntStream.rangeClosed(1, table.columns().size()).boxed().toList();
            var missing = new ArrayList<>(List.of(new Expression.Constant(null, Type.INT)));
            table.columns().stream().map(ColumnDefinition::defaultValue).forEach(missing::add);
            var store = new Store.Table(
                    id, table.primaryKey().stream().map(slots::get).toList(), missing);
            List<Expression> columns = slots.stream()
                    .<Expression>map(slot ->
                            new Expression.Column(slot, missing.get(slot).type()))
                    .toList();
            var flow = new Flow(new Source.Stored(id), Expression.TRUE, columns, Expression.ONE);
            var readable = new Catalog.Readable(table.fields(), List.of(flow), List.of());
            tables.put(table.name(), new Catalog.Writable(table, store, slots));
            relations.put(table.name(), readable);
            relations.put(table.name() + "_view", readable);
        }
        for (TableDefinition table : graph.tables()) {
            Catalog.Readable all = relations.get(table.name());
            Expiry.indexOf(table)
                    .ifPresent(name -> relations.put(
                            name,
                            new Catalog.Readable(
                                    all.fields(),
                                    all.flows(),
                                    List.of(),
                                    graph.views().stream()
                                            .filter(view -> view.name().equals(name))
                                            .findAny()
                                            .flatMap(ViewDefinition::index))));
        }
        catalog = new Catalog(tables, relations, Grants.of(graph.grants()));
    }

    public synchronized void beforeCommit(Runnable action) {
        beforeCommit = action;
    }

    /** As if a purge that is known only by its bounds came before each of the next commits that have counted rows. */
    public synchronized void doubtCounts(int times) {
        doubts = times;
    }

    public void beforeRow(Runnable action) {
        beforeRow = action;
    }

    public void beforeLoadedRow(Runnable action) {
        beforeLoadedRow = action;
    }

    public void setAside(SetAside group) {
        setAside = List.of(group);
    }

    public void rebuild(Freeze freeze) {
        rebuild = Optional.of(freeze);
    }

    public void uncopied(UncopiedTable table) {
        uncopied = List.of(table);
    }

    public void stall(long seconds) {
        secondsLate = Optional.of(seconds);
    }

    public void stale(StaleTable table) {
        stale = List.of(table);
    }

    /** Nothing is set aside, rebuilt, uncopied or stale any more. */
    public void catchUp() {
        setAside = List.of();
        rebuild = Optional.empty();
        uncopied = List.of();
        stale = List.of();
    }

    public synchronized void beforeLookup(Runnable action) {
        beforeLookup = action;
    }

    /** From now on locks must be renewed after each lookup, and this happens while that waits. */
    public void beforeRenewal(Runnable action) {
        renewal = () -> {
            action.run();
            return true;
        };
    }

    /** One whose tables have no twins. It has no rows, and ends when somebody waits for it. */
    public synchronized void beginLargeLoad(String table) {
        largeLoad = Optional.of(new LargeLoad(table, new CommitPoint(position++), committed, false));
    }

    /** As {@link #beginLargeLoad}, but all that it affects can be read meanwhile. */
    public synchronized void beginLargeLoadWithTwins(String table) {
        largeLoad = Optional.of(new LargeLoad(table, new CommitPoint(position++), committed, true));
    }

    /** No client waits for a large load any longer. */
    public void giveUpLoads() {
        loadsAreAwaited = false;
    }

    /** One that may have any key, until it is published. It has no rows. */
    public synchronized void commitALoad() {
        loadedAt = ++position;
    }

    public synchronized boolean hasLargeLoad() {
        return largeLoad.isPresent();
    }

    /** How many each request has named. */
    public List<Integer> keysLocked() {
        return keysLocked;
    }

    /** Whether a statement has taken its place to run again. Other writers would have to wait for it. */
    public boolean isReserved() {
        return reserved;
    }

    public synchronized Write lastWrite() {
        return lastWrite;
    }

    public synchronized List<SourceOffset> sourceOffsets() {
        return List.copyOf(sourceOffsets.values());
    }

    private long versionOf(String sourceOffset) {
        return sourceOffsets.containsKey(sourceOffset)
                ? sourceOffsets.get(sourceOffset).version()
                : 0;
    }

    public int openSnapshots() {
        return openSnapshots.get();
    }

    public int snapshotsTaken() {
        return snapshotsTaken.get();
    }

    public long rowsScanned() {
        return rowsScanned.get();
    }

    public void setFeatureLevel(int level) {
        featureLevel = level;
    }

    @Override
    public int featureLevel() {
        return featureLevel;
    }

    @Override
    public synchronized Catalog recentCatalog() {
        return recent;
    }

    @Override
    public synchronized Snapshot snapshot(CommitPoint atLeast) {
        largeLoad = Optional.empty();
        if (atLeast.position() > publishedPosition) {
            published = committed;
            publishedPosition = position;
        }
        recent = catalog;
        return pin(new CommitPoint(publishedPosition), published, Optional.empty());
    }

    private Snapshot pin(CommitPoint point, Map<Key, Row> rows, Optional<UnfinishedLoad> load) {
        openSnapshots.incrementAndGet();
        snapshotsTaken.incrementAndGet();
        return new Pinned(point, catalog, rows, load);
    }

    @Override
    public synchronized Snapshot flushedSnapshot() {
        return snapshot(new CommitPoint(position));
    }

    @Override
    public synchronized FoundKeys findKeys(List<TableKeys> tables) {
        beforeLookup.run();
        List<Key> keys = tables.stream().flatMap(FakeDatabase::keysOf).toList();
        var present = new boolean[keys.size()];
        for (int i = 0; i < present.length; i++) {
            Row row = committed.get(keys.get(i));
            present[i] = row != null && !row.change().deletes();
        }
        return new FoundKeys(new CommitPoint(position), present);
    }

    private static Stream<Key> keysOf(TableKeys some) {
        return some.keys().stream().map(key -> new Key(some.table().id(), ByteBuffer.wrap(key)));
    }

    @Override
    public synchronized boolean mayHaveBeenReplaced(List<Write.KeyRead> counted) {
        return counted.stream()
                .anyMatch(row -> deletedAt.getOrDefault(new Key(row.table(), ByteBuffer.wrap(row.key())), 0L)
                        > row.readAt().position());
    }

    @Override
    public FoundKeys lockAndFind(RowLocks locks, List<TableKeys> toLock, List<TableKeys> toFind) {
        locks.lock(toLock);
        return findKeys(toFind);
    }

    @Override
    public Optional<LatestRows> findRows(TableKeys keys, boolean inTurn) {
        beforeRows.run();
        return latestRows(keys);
    }

    private synchronized Optional<LatestRows> latestRows(TableKeys keys) {
        if (largeLoad.isPresent() || loadedAt > publishedPosition) {
            return Optional.empty();
        }
        List<RowChange> changes = keysOf(keys)
                .map(committed::get)
                .filter(row -> row != null && row.writtenAt > publishedPosition)
                .map(Row::change)
                .toList();
        return Optional.of(new LatestRows(snapshot(CommitPoint.START), changes, new CommitPoint(position)));
    }

    /** Others can use the database meanwhile. */
    public void beforeRows(Runnable action) {
        beforeRows = action;
    }

    @Override
    public void endTurn(TableKeys key) {}

    public synchronized long commits() {
        return position;
    }

    public synchronized long publishedCommits() {
        return publishedPosition;
    }

    @Override
    public boolean isLoadAwaited(CommitPoint from) {
        return loadsAreAwaited;
    }

    /** Each is lost at once. */
    @Override
    public RowLocks rowLocks() {
        return new RowLocks() {
            @Override
            public long number() {
                return 0;
            }

            @Override
            public void lock(List<TableKeys> keys) {
                keysLocked.add(
                        keys.stream().mapToInt(some -> some.keys().size()).sum());
            }

            @Override
            public boolean renew(List<TableKeys> keys) {
                return renewal.getAsBoolean();
            }

            @Override
            public long mark() {
                return 0;
            }

            @Override
            public void unlockSince(long mark) {}

            @Override
            public void lockTable(StoreId table) {}

            @Override
            public void unlock(StoreId table, List<byte[]> keys) {}

            @Override
            public void close() {}
        };
    }

    @Override
    public Snapshot flush(CommitPoint atLeast) {
        return latestSnapshot(atLeast, true);
    }

    @Override
    public synchronized Snapshot latestSnapshot(CommitPoint atLeast, boolean flush) {
        return largeLoad.map(this::pinWithin).orElseGet(() -> flush ? flushedSnapshot() : snapshot(atLeast));
    }

    private Snapshot pinWithin(LargeLoad load) {
        Set<String> below = Set.of(load.table, load.table + "_view");
        Set<String> changed = storeIds.entrySet().stream()
                .filter(table -> committed.values().stream()
                        .anyMatch(row ->
                                row.change.table().equals(table.getValue()) && row.writtenAt > load.from.position()))
                .flatMap(table -> Set.of(table.getKey(), table.getKey() + "_view").stream())
                .collect(Collectors.toSet());
        return pin(
                new CommitPoint(position),
                committed,
                Optional.of(new UnfinishedLoad(
                        load.from,
                        below,
                        load.hasTwins ? Set.of() : below,
                        changed,
                        Optional.of(() -> pin(load.from, load.before, Optional.empty())))));
    }

    @Override
    public synchronized Outcome commit(Write write) {
        beforeCommit.run();
        Requester.current().requireWaiting();
        if (!catalog.tables().values().containsAll(write.tables())) {
            return new Outcome.StaleCatalog();
        }
        if (write.sourceOffset()
                .filter(next -> next.version() != versionOf(next.name()) + 1)
                .isPresent()) {
            return new Outcome.Conflict();
        }
        for (Write.KeyRead read : write.reads()) {
            Row row = committed.get(new Key(read.table(), ByteBuffer.wrap(read.key())));
            if (row != null && row.writtenAt() > read.readAt().position()) {
                return new Outcome.Conflict();
            }
        }
        if (mayHaveBeenReplaced(write.counts().rows())) {
            return new Outcome.Conflict();
        }
        if (!write.counts().rows().isEmpty() && doubts-- > 0) {
            return new Outcome.Recount();
        }
        if (deletedAt.entrySet().stream()
                .anyMatch(deleted -> deleted.getValue()
                        > write.counts()
                                .tables()
                                .getOrDefault(deleted.getKey().table(), new CommitPoint(position))
                                .position())) {
            return new Outcome.Recount();
        }
        position++;
        lastWrite = write;
        committed = new HashMap<>(committed);
        for (RowChange change : write.changes()) {
            committed.put(new Key(change.table(), ByteBuffer.wrap(change.key())), new Row(change, position));
            if (change.deletes()) {
                deletedAt.put(new Key(change.table(), ByteBuffer.wrap(change.key())), position);
            }
        }
        write.sourceOffset().ifPresent(next -> sourceOffsets.put(next.name(), next));
        return new Outcome.Committed(new CommitPoint(position));
    }

    @Override
    public Load beginLoad(LongConsumer memory) {
        return new ListLoad(memory);
    }

    @Override
    public ScratchMap scratchMap(LongConsumer memory) {
        return new TreeScratchMap(new TreeMap<>(Arrays::compareUnsigned), memory);
    }

    public int openLoads() {
        return openLoads.get();
    }

    @Override
    public long maxWriteBytes() {
        return MAX_WRITE_BYTES;
    }

    @Override
    public String administer(String command, String request) {
        return UserApi.CHANGES.contains(command) ? Json.write(new UserApi.Changed(1)) : command + ":" + request;
    }

    private record TreeScratchMap(NavigableMap<byte[], byte[]> entries, LongConsumer memory) implements ScratchMap {
        @Override
        public void put(byte[] key, byte[] value) {
            entries.put(key, value);
            memory.accept(1);
        }

        @Override
        public byte[] get(byte[] key) {
            return entries.get(key);
        }

        @Override
        public Map.Entry<byte[], byte[]> ceiling(byte[] key) {
            return entries.ceilingEntry(key);
        }

        @Override
        public void close() {
            entries.clear();
        }
    }

    private final class ListLoad implements Load {
        private final List<RowChange> changes = new ArrayList<>();
        private final List<Write.KeyRead> reads = new ArrayList<>();
        private final LongConsumer memory;
        private long bytes;

        ListLoad(LongConsumer memory) {
            this.memory = memory;
            openLoads.incrementAndGet();
        }

        @Override
        public void add(RowChange change) {
            beforeLoadedRow.run();
            memory.accept(1);
            bytes += change.key().length + change.row().length;
            if (bytes > MAX_WRITE_BYTES) {
                throw new SqlException(SqlState.LIMIT_EXCEEDED, "the load is too large");
            }
            changes.add(change);
        }

        @Override
        public void dependOn(Write.KeyRead read) {
            reads.add(read);
        }

        @Override
        public void recall(Consumer<RowChange> action) {
            changes.forEach(action);
        }

        @Override
        public Outcome commit(List<Catalog.Writable> tables, Optional<SourceOffset> sourceOffset, Counts counts) {
            return FakeDatabase.this.commit(new Write(tables, changes, reads, sourceOffset, counts));
        }

        @Override
        public Rerun rerun(LongConsumer rerunMemory) {
            reserved = true;
            return new Rerun(new ListLoad(rerunMemory), flushedSnapshot());
        }

        @Override
        public void close() {
            reserved = false;
            openLoads.decrementAndGet();
        }
    }

    private final class Pinned implements Snapshot {
        private final CommitPoint point;
        private final Catalog version;
        private final Map<Key, Row> rows;
        private final Optional<UnfinishedLoad> load;
        private final Optional<Freeze> rebuildThen = rebuild;
        private final List<UncopiedTable> uncopiedThen = uncopied;
        private final List<StaleTable> staleThen = stale;

        Pinned(CommitPoint point, Catalog version, Map<Key, Row> rows, Optional<UnfinishedLoad> load) {
            this.load = load;
            this.point = point;
            this.version = version;
            this.rows = rows;
        }

        @Override
        public CommitPoint point() {
            return point;
        }

        @Override
        public Catalog catalog() {
            return version;
        }

        @Override
        public Store.Table store(StoreId id) {
            return version.tables().values().stream()
                    .map(Catalog.Writable::store)
                    .filter(store -> store.id().equals(id))
                    .findAny()
                    .orElseThrow();
        }

        @Override
        public List<SetAside> setAside() {
            return setAside;
        }

        @Override
        public Optional<UnfinishedLoad> unfinishedLoad() {
            return load;
        }

        @Override
        public Optional<Freeze> freeze() {
            return rebuildThen;
        }

        @Override
        public List<UncopiedTable> uncopiedTables() {
            return uncopiedThen;
        }

        @Override
        public Optional<Long> secondsLate() {
            return secondsLate;
        }

        @Override
        public List<StaleTable> staleTables() {
            return staleThen;
        }

        @Override
        public List<RowFailure> failures() {
            return List.of();
        }

        @Override
        public RowCursor scan(Flow flow, List<Object> keyPrefix) {
            Store.Table store = store(((Source.Stored) flow.source()).store());
            byte[] prefix = KeyCodec.encode(keyPrefix);
            List<Evaluator> columns =
                    flow.columns().stream().map(Evaluator::lenient).toList();
            Iterator<Object[]> found = rows.entrySet().stream()
                    .filter(row -> row.getKey().table().equals(store.id())
                            && !row.getValue().change().deletes())
                    .filter(row ->
                            Arrays.equals(Arrays.copyOf(row.getKey().bytes().array(), prefix.length), prefix))
                    .map(row -> padded(RowCodec.decode(row.getValue().change().row()), store))
                    .filter(Evaluator.lenient(flow.filter())::test)
                    .map(slots -> columns.stream()
                            .map(column -> column.evaluate(slots))
                            .toArray())
                    .iterator();
            return new RowCursor() {
                @Override
                public Object[] next() {
                    beforeRow.run();
                    rowsScanned.incrementAndGet();
                    return found.hasNext() ? found.next() : null;
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void close() {
            openSnapshots.decrementAndGet();
        }

        private static Object[] padded(Object[] slots, Store.Table store) {
            var all = new Object[store.missingValues().size()];
            Arrays.setAll(
                    all,
                    slot -> slot < slots.length
                            ? slots[slot]
                            : store.missingValues().get(slot).value());
            return all;
        }
    }

    @Override
    public Snapshot backupPart(String handle) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Changelog changelog(String view) {
        throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "no view has a changelog here");
    }
}
