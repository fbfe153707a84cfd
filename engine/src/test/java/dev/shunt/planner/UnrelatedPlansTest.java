package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two views of other tables are added, each by a plan of its own. Neither should have to wait for the other. */
class UnrelatedPlansTest {
    private static final String GRAPH = """
            CREATE TABLE rates (id INT PRIMARY KEY, rate INT NOT NULL);
            CREATE TABLE items (id BIGINT PRIMARY KEY, grp INT NOT NULL, pos INT NOT NULL, amount INT NOT NULL, seq INT NOT NULL);
            CREATE TABLE tags (grp INT PRIMARY KEY, tag INT NOT NULL);
            CREATE MATERIALIZED VIEW joined AS
              SELECT i.grp, i.pos, i.seq, i.amount * coalesce(t.tag, 1) + r.rate AS value
              FROM items i JOIN rates r ON r.id = (i.amount * SHAPE + i.pos) % 1024 LEFT JOIN tags t ON t.grp = i.grp
              WHERE i.amount % 7 <> 0;
            CREATE MATERIALIZED VIEW joined_sum AS
              SELECT least(grp, 0) AS lane, count(*) AS n,
                sum((grp % 997 * 37 + pos + 1) * CAST(value + 1 AS BIGINT) % 100003) AS total,
                sum(seq) AS seq, 1 AS stamp FROM joined GROUP BY 1;
            CREATE TABLE shops (id INT PRIMARY KEY);
            CREATE TABLE trips (id INT PRIMARY KEY);
            """;

    private GraphVersion live = GraphVersion.EMPTY;
    private int freeNumber = 1;

    @Test
    void theyDoNotOverlap() {
        apply(3);

        assertThat(adding("shops", 3).overlapWith(adding("trips", 3))).isEmpty();
    }

    @Test
    void norDoTheyAfterAnEditOfAJoin() {
        apply(3);
        apply(4);

        assertThat(adding("shops", 4).overlapWith(adding("trips", 4))).isEmpty();
    }

    private void apply(int shape) {
        Plan plan = plan(shape, "");
        live = plan.next();
        freeNumber = plan.nextFreeNumber();
    }

    private PlanFootprint adding(String table, int shape) {
        Plan plan = plan(shape, "CREATE MATERIALIZED VIEW n_%s AS SELECT count(*) FROM %<s;".formatted(table));
        return PlanFootprint.of(live, plan, Set.of("n_" + table));
    }

    private Plan plan(int shape, String more) {
        var sources = List.of(new SourceFile("graph.sql", GRAPH.replace("SHAPE", "" + shape) + more));
        return new Planner()
                .plan(live, sources, new PlanOptions(false, false, true, Optional.empty(), 60_000), freeNumber);
    }
}
