package dev.shunt.testing;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.RowChange;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** A table of one partition, whose ids are the even numbers, and a view that reads every result of one window over it. */
public final class WindowRig implements AutoCloseable {
    private final EngineRig engine;
    private final GraphVersion graph;

    public WindowRig(EngineRig engine, String call, int rows) {
        String sql = """
                    CREATE TABLE t (id INT PRIMARY KEY, v INT);
                    CREATE MATERIALIZED VIEW w AS SELECT count(*), sum(x) FROM (SELECT %s AS x FROM t) windowed""";
        Plan plan = new Planner()
                .plan(
                        GraphVersion.EMPTY,
                        List.of(new SourceFile("w.sql", sql.formatted(call))),
                        new PlanOptions(false, false, true, Optional.empty()),
                        1);
        this.engine = engine;
        this.graph = plan.next();
        engine.fill(plan.transition(), 1);
        for (int from = 0; from < rows; from += 50_000) {
            write(LongStream.range(from, Math.min(rows, from + 50_000))
                    .mapToObj(row -> row(2 * row))
                    .toList());
        }
    }

    public RowChange row(long id) {
        return EngineRig.upsert(graph.catalog().tables().get("t"), id, id % 100);
    }

    public RowChange deletion(long id) {
        return EngineRig.delete(graph.catalog().tables().get("t").store(), id);
    }

    public void write(List<RowChange> changes) {
        engine.write(graph.dataflow(), changes);
    }

    public long rowsTouched() {
        return engine.rowsTouched();
    }

    @Override
    public void close() {
        engine.close();
    }
}
