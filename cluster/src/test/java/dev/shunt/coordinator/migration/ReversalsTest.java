package dev.shunt.coordinator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.MigrationHistory;
import dev.shunt.ledger.MigrationQueue;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.sql.text.DefinitionEdit;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReversalsTest {
    @Test
    void aPlainRevertEditsOnlyWhatTheLastMigrationDid() {
        String table = "CREATE TABLE sales (id INT PRIMARY KEY, store /* renamed from shop */ TEXT);";
        GraphVersion prior = after(GraphVersion.EMPTY, table);
        GraphVersion live = after(prior, table + "CREATE VIEW ids AS SELECT id FROM sales;");

        assertThat(Reversals.of(journal(prior, live), Optional.empty(), List.of())
                        .edits())
                .extracting(DefinitionEdit::name)
                .containsExactly("ids");
    }

    private static Journal journal(GraphVersion prior, GraphVersion live) {
        return new Journal(
                live,
                Optional.of(prior),
                false,
                List.of(),
                new MigrationQueue(List.of()),
                new MigrationHistory(List.of()),
                2,
                1000,
                Optional.empty(),
                List.of());
    }

    private static GraphVersion after(GraphVersion live, String sql) {
        return new Planner()
                .plan(
                        live,
                        List.of(new SourceFile("graph.sql", sql)),
                        new PlanOptions(false, false, false, Optional.empty()),
                        1 + 100 * (int) live.number())
                .next();
    }
}
