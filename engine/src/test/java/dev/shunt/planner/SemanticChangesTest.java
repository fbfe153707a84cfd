package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Semantics;
import dev.shunt.value.Zone;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which views must be built again when what computes them changes. */
class SemanticChangesTest {
    private static final Semantics OWN = Semantics.ofThisProcess();
    private static final List<SourceFile> GRAPH = List.of(new SourceFile("graph.sql", """
            CREATE TABLE t (id INT PRIMARY KEY, k INT, at TIMESTAMPTZ, s TEXT, m NUMERIC);
            CREATE MATERIALIZED VIEW plain AS SELECT k, date_trunc('day', at), sum(m * id) FROM t GROUP BY 1, 2;
            CREATE MATERIALIZED VIEW coarse AS SELECT k, count(*) FROM plain GROUP BY 1;
            CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM t WHERE at > now() - INTERVAL '1 hour';
            CREATE MATERIALIZED VIEW almaty AS SELECT DISTINCT at AT TIME ZONE 'asia/almaty' FROM t;
            CREATE MATERIALIZED VIEW paris AS SELECT DISTINCT date_trunc('day', at, 'Europe/Paris') FROM t;
            CREATE MATERIALIZED VIEW any_zone AS SELECT DISTINCT at AT TIME ZONE s FROM t;
            CREATE MATERIALIZED VIEW parsed AS SELECT DISTINCT s::timestamptz FROM t;
            CREATE MATERIALIZED VIEW matched AS SELECT count(*) FROM t WHERE s ~ 'a';
            CREATE MATERIALIZED VIEW day AS SELECT DISTINCT s::date FROM t;
            CREATE MATERIALIZED VIEW lazy AS SELECT DISTINCT regexp_replace(s, '<(a|b)*?>', '') FROM t;
            CREATE MATERIALIZED VIEW plainly_lazy AS SELECT DISTINCT regexp_replace(s, '<.*?>', '') FROM t;
            CREATE MATERIALIZED VIEW nested AS SELECT DISTINCT regexp_match(s, '((a)|b)+') FROM t;
            CREATE MATERIALIZED VIEW padded AS SELECT count(*) FROM t WHERE s ~ 'a{01}';
            CREATE MATERIALIZED VIEW minutes AS SELECT DISTINCT to_timestamp(s, 'HH24 TZM') FROM t;
            CREATE MATERIALIZED VIEW squared AS SELECT sum(m * m) FROM t;
            """));

    private final Plan plan = new Planner().plan(GraphVersion.EMPTY, GRAPH, PlannerRig.USUAL, 1);

    @Test
    void aZonesNewRulesTouchTheViewsThatMayUseIt() {
        var zones = new HashMap<>(OWN.zones());
        zones.put("asia/almaty", zones.get("asia/bishkek"));

        assertThat(disputedWith(new Semantics(OWN.version(), zones))).containsExactly("almaty", "any_zone", "parsed");
    }

    @Test
    void mendedCallsTouchOnlyTheirViewsAndThoseOfAnyZone() {
        assertThat(disputedWith(new Semantics(OWN.version(), Zone.hashesOfRules())))
                .containsExactlyInAnyOrder("any_zone", "parsed", "day", "lazy", "nested", "padded", "minutes");
    }

    @Test
    void anotherVersionTouchesThemAll() {
        assertThat(disputedWith(new Semantics(OWN.version() + 1, OWN.zones())))
                .containsExactlyInAnyOrderElementsOf(plan.next().views().keySet());
    }

    private List<String> disputedWith(Semantics other) {
        GraphVersion version = plan.next();
        return Downstream.views(
                Downstream.of(OWN.disputedWith(other, version.dataflow()), List.of(version.dataflow())),
                version.catalog());
    }
}
