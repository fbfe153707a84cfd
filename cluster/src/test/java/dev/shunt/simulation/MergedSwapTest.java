package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.sql.GraphReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration is held while a colleague's goes live, and is then promoted. */
class MergedSwapTest {
    private static final PlanOptions AT_ONCE = new PlanOptions(false, false, true, Optional.empty());
    private static final PlanOptions HOLD = new PlanOptions(false, false, true, Optional.empty(), 0, true);

    private final Rehearsal rehearsal = new Rehearsal(1);

    /** The model does not know these views. */
    @BeforeEach
    void stopReading() {
        rehearsal.cluster.traffic.stop();
        rehearsal.world.runFor(Duration.ofSeconds(3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMENT ON VIEW b IS 'b' -- why", "CREATE SCHEMA s", "GRANT USAGE ON SCHEMA s TO ann\n"})
    void aFileMayEndWithoutASemicolon(String remark) {
        String base = "CREATE VIEW first AS SELECT id FROM orders;\n";
        apply("", base, AT_ONCE);
        long held = apply(base, base + "CREATE VIEW a AS SELECT id + 1 AS n FROM orders;", HOLD)
                .id();
        assertThat(apply(base, base + "CREATE VIEW b AS SELECT id + 2 AS n FROM orders;\n" + remark, AT_ONCE)
                        .phase())
                .isEqualTo(Phase.DONE);

        assertThat(rehearsal.await(rehearsal.cluster.operator.promote(held)).phase())
                .isEqualTo(Phase.DONE);

        assertThat(liveViews()).contains("first", "a", "b");
    }

    @Test
    void aDropWaitsForAViewThatOnlyMentionsWhatItDrops() {
        String base = "CREATE VIEW old AS SELECT id FROM orders;\n";
        apply("", base, AT_ONCE);
        long held = apply(
                        base,
                        base + "CREATE VIEW a AS WITH unused AS (SELECT * FROM old) SELECT id + 1 AS n FROM orders;",
                        HOLD)
                .id();

        MigrationReport drop = offer(base, "", AT_ONCE);

        assertThat(drop.phase()).isEqualTo(Phase.QUEUED);
        rehearsal.await(rehearsal.cluster.operator.promote(held));
        rehearsal.world.runFor(Duration.ofSeconds(3));
        assertThat(rehearsal
                        .cluster
                        .state()
                        .journal()
                        .history()
                        .find(drop.id())
                        .orElseThrow()
                        .report()
                        .phase())
                .isEqualTo(Phase.REFUSED);
        assertThat(liveViews()).contains("old", "a");
    }

    @Test
    void editsThatAreValidAloneAndNotTogetherDoNotBothGoLive() {
        String base = """
     CREATE VIEW p AS SELECT id, 1 AS x FROM orders;
     CREATE VIEW q AS SELECT id, 2 AS x FROM orders;
     CREATE VIEW r AS WITH unused AS (SELECT 1 FROM p WHERE EXISTS (SELECT 1 FROM q WHERE x = 1)) SELECT id FROM orders;
     """;
        apply("", base, AT_ONCE);
        long held = apply(base, base.replace(", 1 AS x", ""), HOLD).id();
        assertThat(apply(base, base.replace(", 2 AS x", ""), AT_ONCE).phase()).isEqualTo(Phase.DONE);

        var reply = rehearsal.await(rehearsal.cluster.operator.askToPromote(held));

        assertThat(liveViews()).contains("r");
        assertThat(reply.problem().orElseThrow().message()).contains("stays held", "column \"x\" does not exist");
    }

    @Test
    void aHeldGrantDoesNotUndoARevocation() {
        String base = "GRANT SELECT ON orders TO staff, contractor, intern;";
        String live = base.replace(", intern", "");
        apply("", live, AT_ONCE);
        long held = apply(base, base.replace("intern", "auditor"), HOLD).id();

        MigrationReport revocation = offer(live, live.replace(", contractor", ""), AT_ONCE);
        rehearsal.await(rehearsal.cluster.operator.promote(held));
        rehearsal.await(rehearsal.cluster.operator.follow(revocation));

        assertThat(rehearsal.cluster.state().journal().live().catalog().grants().readersOf("orders"))
                .containsExactly("auditor", "staff");
    }

    private List<String> liveViews() {
        return new GraphReader()
                .read(rehearsal.cluster.state().journal().live().sources()).views().stream()
                        .map(ViewDefinition::name)
                        .toList();
    }

    private MigrationReport apply(String base, String edited, PlanOptions options) {
        return rehearsal.await(rehearsal.cluster.operator.follow(offer(base, edited, options)));
    }

    private MigrationReport offer(String base, String edited, PlanOptions options) {
        var reply = rehearsal.await(rehearsal.cluster.operator.offerEdit(
                List.of(new SourceFile("more.sql", base)), List.of(new SourceFile("more.sql", edited)), options));
        return reply.migration().orElseThrow(() -> new AssertionError(reply));
    }
}
