package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.batch.Sizes;
import dev.shunt.change.PlanOptions;
import dev.shunt.codec.Codec;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.MissedChanges;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.expression.Expression;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.query.QueryRunner;
import dev.shunt.rehearsal.RehearsalOutcome;
import dev.shunt.rehearsal.Rehearser;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.testing.Postgres;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import dev.shunt.value.SqlException;
import dev.shunt.value.ValueText;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The planner and the engine, with a PostgreSQL database that is given the same rows. */
final class PlannerRig implements AutoCloseable {
    static final PlanOptions USUAL = new PlanOptions(false, false, true, Optional.empty());
    static final PlanOptions RETAINING = new PlanOptions(false, false, true, Optional.empty(), 60_000);
    static final PlanOptions FULL_REFRESH = new PlanOptions(true, false, true, Optional.empty());

    /** A statement that changes one table. */
    record Write(String table, String sql) {}

    private final Planner planner;
    private final GraphReader reader = new GraphReader();
    private final EngineRig engine = EngineRig.inMemory(2, 3, 1);
    private final Connection postgres;
    private GraphVersion live = GraphVersion.EMPTY;
    private Dataflow running = Dataflow.EMPTY;
    private int freeNumber = 1;

    /** The database must have the graph's tables. It may be changed. */
    PlannerRig(Connection postgres, List<SourceFile> graph) throws SQLException {
        this(postgres, graph, new Planner());
    }

    PlannerRig(Connection postgres, List<SourceFile> graph, Planner planner) throws SQLException {
        this.planner = planner;
        this.postgres = postgres;
        Plan first = begin(graph, USUAL);
        fill();
        swap(first);
        epoch(wholeTables(), 0);
    }

    void sized(Sizes sizes) {
        engine.sized(sizes);
    }

    void failOverBetweenRanges() {
        engine.failingOverBetweenRanges();
    }

    GraphVersion live() {
        return live;
    }

    Plan begin(List<SourceFile> desired, PlanOptions options) {
        GraphVersion logged = Codec.decode(Codec.encode(live), GraphVersion.class);
        planner.prepareFor(logged);
        Plan plan = planner.plan(logged, desired, options, freeNumber);
        assertThat(new Rehearser(live, plan, planner.read(desired)).rehearse(Duration.ofSeconds(20)))
                .as("the rehearsal of a plan that is right")
                .isInstanceOf(RehearsalOutcome.Passed.class);
        freeNumber = plan.nextFreeNumber();
        running = plan.transition();
        return plan;
    }

    EpochOutcome fill() {
        return engine.fill(running, 10_000);
    }

    void swap(Plan plan) {
        live = plan.next();
        running = live.dataflow();
    }

    void release() {
        live = live.released();
        running = live.dataflow();
    }

    /**
     * Has some live stores and all below them miss the changes from now on, as the ledger would.
     *
     * @param since the images that {@link #images} gave at the point where they stand
     */
    void catchUp(Set<StoreId> stores, int round, Map<StoreId, StoreId> since, Optional<Map<StoreId, StoreId>> until) {
        var missed = new MissedChanges(round, since, until);
        var all = new ArrayList<Store>();
        live.dataflow()
                .stores()
                .forEach(store ->
                        all.add(stores.contains(store.id()) ? Stores.owed((Store.Derived) store, missed) : store));
        Map<StoreId, Store> byId = live.dataflow().storesById();
        Stream.concat(Stream.of(since), until.stream())
                .forEach(images -> images.forEach((origin, image) -> all.add(Stores.imageOf(byId.get(origin), image))));
        running = new Dataflow(all);
    }

    /** New numbers for all other stores than these. */
    Map<StoreId, StoreId> images(Set<StoreId> stores) {
        var images = new LinkedHashMap<StoreId, StoreId>();
        live.dataflow().stores().stream()
                .filter(store -> !stores.contains(store.id()) && !(store instanceof Store.Output))
                .forEach(store -> images.put(store.id(), new StoreId(nextNumber())));
        return images;
    }

    int nextNumber() {
        return freeNumber++;
    }

    void cancel() {
        running = live.dataflow();
    }

    /** Runs any statements in PostgreSQL, and makes the tables here match in one epoch. */
    void mirror(String statements) throws SQLException {
        var changes = new ArrayList<RowChange>();
        changesOf(wholeTables()).forEach(row -> changes.add(RowChange.delete(row.table(), row.key())));
        Postgres.execute(postgres, statements);
        changes.addAll(changesOf(wholeTables()));
        engine.write(running, changes);
    }

    /** Like {@link #mirror} for an INSERT, but it writes only the new rows. It gives the number of rows that this reads and writes. */
    long rowsTouchedBy(String insert) throws SQLException {
        List<RowChange> old = changesOf(wholeTables());
        Postgres.execute(postgres, insert);
        var added = new ArrayList<>(changesOf(wholeTables()));
        added.removeIf(row ->
                old.stream().anyMatch(had -> had.table().equals(row.table()) && Arrays.equals(had.key(), row.key())));
        long before = rowsTouched();
        engine.write(running, added);
        return rowsTouched() - before;
    }

    /** Moves the clock, and gives the number of rows that this reads and writes. */
    long tick(Instant from, Instant to) {
        Catalog.Writable ticks = live.catalog().tables().get(ClockTables.TICKS);
        long before = rowsTouched();
        engine.write(
                running,
                List.of(
                        EngineRig.delete(
                                ticks.store(),
                                dev.shunt.expression.Clock.constant(from).value()),
                        EngineRig.upsert(
                                ticks, dev.shunt.expression.Clock.constant(to).value())));
        return rowsTouched() - before;
    }

    long rowsTouched() {
        return engine.rowsTouched();
    }

    /** How many rows all stores but the tables hold. */
    long derivedRows() {
        return derivedRows(_ -> true);
    }

    long derivedRows(Predicate<Store> counted) {
        return running.stores().stream()
                .filter(counted)
                .filter(Store.Derived.class::isInstance)
                .mapToLong(store -> engine.read(
                                new Flow(new Source.Stored(store.id()), Expression.TRUE, List.of(), Expression.ONE))
                        .size())
                .sum();
    }

    /** Those of all stores, on all shards. */
    Stream<Run> runs() {
        return engine.states().stream()
                .flatMap(state -> running.stores().stream()
                        .flatMap(store -> state.traces(Space.of(store.id())).values().stream()))
                .flatMap(trace -> trace.runs().stream());
    }

    private List<Write> wholeTables() {
        return live.catalog().tables().keySet().stream()
                .filter(table -> !ClockTables.has(table))
                .map(table -> new Write(table, "SELECT * FROM " + table))
                .toList();
    }

    EpochOutcome epoch(List<Write> writes, long fillRowsPerShard) throws SQLException {
        return engine.epoch(running, changesOf(writes), fillRowsPerShard);
    }

    EpochOutcome missedEpoch(List<Write> writes, long fillRowsPerShard) throws SQLException {
        return engine.missedEpoch(running, changesOf(writes), fillRowsPerShard);
    }

    /** Has the writes aborted for as long as some store that they reach is overwhelmed. */
    void abortedEpochs(List<Write> writes, long fillRowsPerShard, Predicate<StoreId> overwhelmed) throws SQLException {
        List<RowChange> changes = changesOf(writes);
        boolean aborted;
        do {
            aborted = engine.isAborted(running, changes, fillRowsPerShard, overwhelmed);
        } while (aborted);
    }

    private List<RowChange> changesOf(List<Write> writes) throws SQLException {
        var changes = new ArrayList<RowChange>();
        for (Write write : writes) {
            Catalog.Writable table = live.catalog().tables().get(write.table);
            String returning = write.sql.startsWith("SELECT") ? "" : " RETURNING *";
            for (List<String> row : Postgres.query(postgres, write.sql + returning)) {
                RowChange upsert = EngineRig.upsert(table, parse(row, table.definition()));
                changes.add(write.sql.startsWith("DELETE") ? RowChange.delete(upsert.table(), upsert.key()) : upsert);
            }
        }
        return changes;
    }

    List<List<String>> read(String view) {
        try (Snapshot snapshot = engine.snapshot(live.catalog())) {
            var query = (BoundStatement.Query) StatementBinder.bind("SELECT * FROM " + view, live.catalog(), List.of());
            return MemorySnapshot.text(new QueryRunner().run(query.rows(), List.of(), snapshot));
        }
    }

    /** Requires every live view to equal PostgreSQL's. The first that fails there must fail here, and is the last compared. */
    void verify(String moment) throws SQLException {
        List<ViewDefinition> views = reader.read(live.sources()).views().stream()
                .filter(view -> !ClockTables.has(view.name()))
                .toList();
        Postgres.execute(postgres, "BEGIN");
        try {
            for (ViewDefinition view : views) {
                try {
                    Postgres.execute(postgres, view.sql().replaceFirst(" WITH \\(changelog[^)]*\\)", ""));
                } catch (SQLException expected) {
                    assertThatThrownBy(() -> read(view.name()), "%s %s, as %s", view.name(), moment, expected)
                            .isInstanceOf(SqlException.class);
                    return;
                }
                assertThat(sorted(read(view.name())))
                        .as("%s %s", view.name(), moment)
                        .isEqualTo(sorted(Postgres.query(postgres, "SELECT * FROM " + view.name())));
            }
        } finally {
            Postgres.execute(postgres, "ROLLBACK");
        }
    }

    @Override
    public void close() {
        engine.close();
    }

    private static List<String> sorted(List<List<String>> rows) {
        return rows.stream().map(Object::toString).sorted().toList();
    }

    private static Object[] parse(List<String> row, TableDefinition table) {
        var values = new Object[row.size()];
        List<ColumnDefinition> columns = table.columns();
        Arrays.setAll(
                values,
                i -> row.get(i) == null
                        ? null
                        : ValueText.parse(row.get(i), columns.get(i).type()));
        return values;
    }
}
