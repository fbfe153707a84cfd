package dev.shunt.coordinator.command;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Import;
import dev.shunt.ledger.Step;
import dev.shunt.topology.Format;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a log from {@link Format#FIRST_FEATURE_LEVEL} to one that this release runs at, before a coordinator does anything else.
 * No node is asked: a new cluster has no older one, and an old cluster's have all been stopped. One that returns stops at the new level.
 */
public final class FirstRaise {
    private FirstRaise() {}

    /** An import brings its own level. */
    public static boolean isDue(LeaderTerm term) {
        return term.shape().featureLevel() < Format.LOWEST_RUNNING_LEVEL
                && term.ledger().hasReached(Import.Stage.RUNNING);
    }

    /** Appends the next step. The level comes last, so that a successor does whatever is left. */
    public static CompletableFuture<Void> advance(LeaderTerm term) {
        return term.appendAtAnyLevel(nextStep(term)).thenAccept(verdict -> {
            if (!verdict.applied()) {
                throw LeaderTerm.notCoordinator();
            }
        });
    }

    private static Step nextStep(LeaderTerm term) {
        return Grantees.countUnknownAsDropped(term.state()).orElseGet(() -> raise(term));
    }

    private static Step raise(LeaderTerm term) {
        // Only the newest level can withhold the views that the first has planned.
        boolean isNew = term.ledger().semantics().isEmpty();
        return new Step.Reshape(
                term.shape().atFeatureLevel(isNew ? Format.LOWEST_RUNNING_LEVEL : Format.featureLevel()));
    }
}
