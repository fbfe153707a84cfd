package dev.shunt.testing;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.query.KeptPlan;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A graph on an {@link EngineRig}, written and read as text. */
public final class RigGraph implements AutoCloseable {
    private final Plan plan;
    private final Catalog catalog;
    private final EngineRig rig;

    public RigGraph(String definitions, int shards) {
        plan = new Planner()
                .plan(
                        GraphVersion.EMPTY,
                        List.of(new SourceFile("graph.sql", definitions)),
                        new PlanOptions(false, false, false, Optional.empty()),
                        1);
        catalog = plan.next().catalog();
        rig = EngineRig.inMemory(Math.min(2, shards), shards, 1);
        rig.fill(plan.transition(), 1_000);
    }

    public void insert(String name, List<List<String>> rows) {
        Catalog.Writable table = catalog.tables().get(name);
        rig.write(
                plan.next().dataflow(),
                rows.stream()
                        .map(row -> {
                            var values = new Object[row.size()];
                            Arrays.setAll(
                                    values,
                                    i -> row.get(i) == null
                                            ? null
                                            : ValueText.parse(
                                                    row.get(i),
                                                    table.definition()
                                                            .columns()
                                                            .get(i)
                                                            .type()));
                            return EngineRig.upsert(table, values);
                        })
                        .toList());
    }

    public Relation bind(String query, List<Type> parameters) {
        return ((BoundStatement.Query) StatementBinder.bind(query, catalog, parameters)).rows();
    }

    public List<List<String>> query(String query) {
        return run(bind(query, List.of()), List.of(), new KeptPlan());
    }

    public List<List<String>> run(Relation query, List<Object> parameters, KeptPlan kept) {
        try (Snapshot snapshot = rig.snapshot(catalog)) {
            return MemorySnapshot.text(new QueryRunner().run(query, parameters, snapshot, kept));
        }
    }

    @Override
    public void close() {
        rig.close();
    }
}
