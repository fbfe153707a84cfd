package dev.shunt.coordinator.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Edits;
import dev.shunt.change.PlanOptions;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Submission;
import dev.shunt.security.GrantedNames;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class GranteesTest {
    @Test
    void aQueuedRevertHasGranteesThoughItHasNoFiles() {
        var granting = List.of(new SourceFile("graph.sql", "GRANT SELECT ON t TO ann;"));
        var request = new PlanRequest(List.of(), new PlanOptions(false, false, false, Optional.empty()))
                .with(Edits.tracked(GraphText.editsBetween(List.of(), granting)));
        var submission = new Submission("token", "", "bo", Optional.empty(), Optional.empty(), false, false, 0);
        var revert = new QueuedMigration(2, submission, request, Optional.empty(), List.of(), null);

        assertThat(GrantedNames.in(Grantees.textsOf(revert))).containsExactly("ann");
    }
}
