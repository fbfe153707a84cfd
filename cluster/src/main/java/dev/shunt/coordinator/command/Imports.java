package dev.shunt.coordinator.command;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Import;
import dev.shunt.ledger.Verdict;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.concurrent.CompletableFuture;

/** Answers whoever runs an {@link Import}, and keeps clients out until it is over. */
public final class Imports {
    private final LeaderTerm term;

    public Imports(LeaderTerm term) {
        this.term = term;
    }

    public CompletableFuture<Import.Progress> progress() {
        return term.log()
                .confirmLead(term.number())
                .thenApply(_ -> term.ledger().importProgress());
    }

    public CompletableFuture<Verdict> take(Import.Request request) {
        return term.append(request.step());
    }

    public boolean hasReached(Import.Stage stage) {
        return term.ledger().hasReached(stage);
    }

    public void require(Import.Stage stage) {
        if (!hasReached(stage)) {
            throw new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE,
                    "the cluster is importing its data after an upgrade, and serves once that is saved;"
                            + " the nodes' logs say how far it is");
        }
    }
}
