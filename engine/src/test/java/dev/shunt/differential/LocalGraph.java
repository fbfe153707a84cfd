package dev.shunt.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.change.PlanOptions;
import dev.shunt.codec.Codec;
import dev.shunt.codec.ContentHash;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.Indexes;
import dev.shunt.differential.model.Schema;
import dev.shunt.differential.model.Write;
import dev.shunt.estimate.EstimateRig;
import dev.shunt.inspect.Inspection;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Verifier;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Rebase;
import dev.shunt.planner.Rebuild;
import dev.shunt.planner.SideBySide;
import dev.shunt.query.QueryRunner;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.spill.Spill;
import dev.shunt.query.spill.SpillSpace;
import dev.shunt.rehearsal.RehearsalOutcome;
import dev.shunt.rehearsal.Rehearser;
import dev.shunt.sql.GraphReader;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.RandomSizes;
import dev.shunt.value.SqlException;
import dev.shunt.value.ValueText;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The real planner and engine in this process, driven as the coordinator drives them, in step with the oracle. */
final class LocalGraph implements AutoCloseable {
    private static final PlanOptions USUAL = new PlanOptions(false, false, true, Optional.empty());

    private final Dice run;
    private final Oracle oracle;
    private final EngineRig rig;
    private final Optional<ChangelogCopies> copies;
    private final Planner planner = new Planner();
    private final List<RowChange> sinceCheckpoint = new ArrayList<>();
    private List<MemoryState> checkpoint;
    private Schema schema;
    private GraphVersion live = GraphVersion.EMPTY;
    private Dataflow running = Dataflow.EMPTY;
    private int freeNumber = 1;
    private long retainMillis;

    LocalGraph(Dice dice, Oracle oracle, Schema first) throws SQLException {
        this(dice, oracle, first, false);
    }

    /** With {@code changelogs} every view has one, which each {@link #check} follows. */
    LocalGraph(Dice dice, Oracle oracle, Schema first, boolean changelogs) throws SQLException {
        this.run = dice;
        this.oracle = oracle;
        int nodes = dice.between(1, 3);
        int shards = nodes + dice.between(0, 2);
        int seed = dice.between(0, 1 << 30);
        this.rig = EngineRig.inMemory(nodes, shards, seed).sized(RandomSizes.of(seed));
        copies = Optional.of(new ChangelogCopies(rig)).filter(_ -> changelogs);
        Plan plan = begin(first, false);
        rig.fill(running, 100);
        checkpoint();
        swap(plan, first);
    }

    Schema schema() {
        return schema;
    }

    /** Plans a migration and installs its transition. */
    Plan begin(Schema desired, boolean fullRefresh) {
        return begin(desired, new PlanOptions(fullRefresh, false, true, Optional.empty(), retainMillis));
    }

    Plan begin(Schema desired, PlanOptions options) {
        Plan plan = plan(planner, live, desired, options);
        if (live.hasClock() || !plan.next().hasClock()) {
            assertThat(ContentHash.of(plan))
                    .as("a plan from remembered work, against one from nothing")
                    .isEqualTo(ContentHash.of(plan(
                            new Planner(), Codec.decode(Codec.encode(live), GraphVersion.class), desired, options)));
        }
        assertThat(new Rehearser(live, plan, planner.read(plan.next().sources())).rehearse(Duration.ofSeconds(20)))
                .as("the rehearsal of a plan that is right")
                .isInstanceOf(RehearsalOutcome.Passed.class);
        if (rig.dataflow().equals(live.dataflow())) {
            for (int times : List.of(1, 1_000)) {
                assertThat(EstimateRig.enlarged(rig, live, plan, times).upperSeconds())
                        .isFinite();
            }
        }
        freeNumber = plan.nextFreeNumber();
        running = plan.transition();
        return plan;
    }

    GraphVersion live() {
        return live;
    }

    /** Takes the plan's numbers, and installs nothing. */
    Plan planOnly(Schema desired, PlanOptions options) {
        Plan plan = plan(planner, live, desired, options);
        freeNumber = plan.nextFreeNumber();
        return plan;
    }

    /** Installs the live dataflow with all these transitions. */
    void runBeside(List<Rebase> migrations) {
        running = live.dataflow();
        migrations.forEach(migration -> running = migration.transitionOver(running));
    }

    /** Plans as a new coordinator would, with an empty cache and a version that has been through the log. */
    Plan planAfresh(Schema desired) {
        return plan(new Planner(), Codec.decode(Codec.encode(live), GraphVersion.class), desired, USUAL);
    }

    int stores() {
        return live.released().dataflow().stores().size();
    }

    int storesIfBuiltAnew() {
        return plan(planner, GraphVersion.EMPTY, schema, USUAL)
                .next()
                .dataflow()
                .stores()
                .size();
    }

    void swap(Plan plan, Schema desired) throws SQLException {
        swap(plan.next(), desired);
    }

    void swap(GraphVersion next, Schema desired) throws SQLException {
        live = next;
        running = live.dataflow();
        schema = desired;
        oracle.define(desired);
    }

    /** Swaps, having first read the next version as a hold would serve it. It must equal what is read afterwards. */
    void holdAndSwap(Plan plan, Schema desired) throws SQLException {
        rig.epoch(running, List.of(), 0);
        var held = new HashMap<String, Answer>();
        try (Snapshot snapshot = rig.snapshot(SideBySide.of(live, plan).catalog())) {
            desired.names().forEach(name -> held.put(name, LocalQueries.ask(snapshot, "SELECT * FROM held." + name)));
        }
        swap(plan, desired);
        Map<String, Answer> expected = oracle.answers();
        for (String name : desired.names()) {
            Mismatch.check(name, "while it was held", desired, expected, expected.get(name), held.get(name));
        }
    }

    /** The views on which {@code shunt verify} would raise a false alarm, with operators that may hold two rows. */
    List<Finding> falseAlarms(double share) {
        var runner = new QueryRunner(
                new MemoryAllowance(Long.MAX_VALUE),
                Optional.of(new Spill(new SpillSpace(Path.of(System.getProperty("java.io.tmpdir"))), 2)));
        var alarms = new ArrayList<Finding>();
        try (Snapshot snapshot = rig.snapshot(live.catalog())) {
            for (ViewDefinition view : new GraphReader().read(live.sources()).views()) {
                try {
                    alarms.add(new Verifier(runner, snapshot)
                            .verify(view, new Inspection.Request(view.name(), share, 1, 5)));
                } catch (SqlException failure) {
                    assertThat(failure.state().code())
                            .as("the error of a view that fails on some row")
                            .matches("2[12]...");
                }
            }
        }
        return alarms.stream()
                .filter(finding -> finding.verdict() == Inspection.Verdict.DIFFERENT)
                .toList();
    }

    /** Whether later plans keep the state of the version that they replace. */
    void retain(boolean retain) {
        retainMillis = retain ? 1 : 0;
    }

    void release() {
        release(Set.of());
    }

    void release(Set<StoreId> pinned) {
        live = live.pruned(List.of(), pinned);
        running = live.dataflow();
    }

    void cancel() {
        running = live.dataflow();
    }

    void turnBack(Rebuild rebuild) {
        running = rebuild.restoration().transition();
    }

    /** Runs one epoch, and tells whether all fills have finished. */
    boolean epoch(List<Write> writes, long fillRowsPerShard) throws SQLException {
        var changes = new ArrayList<RowChange>();
        for (Write write : writes) {
            Catalog.Writable table = live.catalog().tables().get(write.table().name());
            for (List<String> row : oracle.write(write)) {
                RowChange upsert = EngineRig.upsert(table, parse(row, table.definition()));
                changes.add(write.deletes() ? RowChange.delete(upsert.table(), upsert.key()) : upsert);
            }
        }
        sinceCheckpoint.addAll(changes);
        return rig.epoch(running, changes, fillRowsPerShard).filled();
    }

    void checkpoint() {
        checkpoint = rig.checkpoint();
        sinceCheckpoint.clear();
    }

    /** Returns to the checkpoint, and replays the writes since under the newest dataflow. */
    void failOver() {
        rig.restart(checkpoint);
        rig.write(running, sinceCheckpoint);
    }

    /** Compares every table and view, and some queries that the shards help with. */
    void check(String moment, Dice dice) throws SQLException {
        try (Snapshot snapshot = rig.snapshot(live.catalog())) {
            oracle.check(moment, dice, sql -> LocalQueries.ask(snapshot, sql));
        }
        copies.ifPresent(all -> {
            all.check(live, moment);
            checkpoint();
        });
    }

    Answer ask(String sql) {
        try (Snapshot snapshot = rig.snapshot(live.catalog())) {
            return LocalQueries.ask(snapshot, sql);
        }
    }

    /** The views that have stopped must still give {@code atFreeze}, and all others be fresh. */
    void checkFrozen(String moment, Rebuild rebuild, Map<String, Answer> atFreeze) throws SQLException {
        Map<String, Answer> expected = oracle.answers();
        rebuild.views().forEach(view -> expected.put(view, atFreeze.get(view)));
        var freeze = new Freeze(CommitPoint.START, rebuild.views(), rebuild.images(), 0);
        try (Snapshot snapshot = rig.snapshot(live.catalog(), Optional.of(freeze))) {
            for (String name : schema.names()) {
                Mismatch.check(
                        name,
                        moment,
                        schema,
                        expected,
                        expected.get(name),
                        LocalQueries.ask(snapshot, "SELECT * FROM " + name));
            }
        }
    }

    @Override
    public void close() {
        rig.close();
    }

    private Plan plan(Planner with, GraphVersion from, Schema desired, PlanOptions options) {
        List<String> names = desired.names();
        List<String> statements = desired.statements();
        var sources = new ArrayList<SourceFile>();
        for (int i = 0; i < names.size(); i++) {
            String sql = copies.isEmpty()
                    ? statements.get(i)
                    : statements
                            .get(i)
                            .replaceFirst("(?s)^(CREATE[ A-Z]* VIEW .*?)\\bAS\\b", "$1 WITH (changelog = '1 hour') AS");
            sources.add(new SourceFile(names.get(i) + ".sql", sql));
        }
        Indexes.of(run, desired)
                .all()
                .forEach(index -> sources.add(new SourceFile(index.name() + ".sql", index.sql())));
        return with.plan(from, sources, options, freeNumber);
    }

    private static Object[] parse(List<String> row, TableDefinition table) {
        var values = new Object[row.size()];
        Arrays.setAll(
                values,
                i -> row.get(i) == null
                        ? null
                        : ValueText.parse(row.get(i), table.columns().get(i).type()));
        return values;
    }
}
