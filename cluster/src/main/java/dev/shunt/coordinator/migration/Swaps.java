package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.term.Faults;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.PlanId;
import dev.shunt.coordinator.term.StepFailedException;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Verdict;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.sql.text.FileEdits;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends swaps, one at a time. Where another version has gone live since a migration was planned, the two are first merged,
 * parsed and bound, so that only a valid graph goes live. Nothing of a check is logged: a new coordinator checks again.
 */
final class Swaps {
    private static final Logger LOG = LoggerFactory.getLogger(Swaps.class);

    sealed interface Finding {
        /** @param text absent while some voter may not be able to read it */
        record Valid(Optional<Step.MergedText> text) implements Finding {}

        /** @param why completes "as ..." */
        record Invalid(String why) implements Finding {}
    }

    /** All that a finding depends on. */
    private record Question(PlanId plan, long version) {
        Optional<Step.MergedText> carrying(Supplier<FileEdits> files) {
            return Optional.of(new Step.MergedText(version, files.get()));
        }
    }

    private final LeaderTerm term;
    private final Planner planner;
    /** Empty while the check runs. */
    private final Map<Question, Optional<Finding>> findings = new HashMap<>();

    private boolean appending;
    private boolean hasLookedAtText;

    Swaps(LeaderTerm term, Planner planner) {
        this.term = term;
        this.planner = planner;
    }

    /** Whether a step is on its way that may change the live version. No finding holds then. */
    boolean isBusy() {
        return appending;
    }

    /** For a migration that is ready to swap. Empty until the check, which this begins, has ended. */
    Optional<Finding> check(RunningMigration ready, Journal journal) {
        Optional<String> stopsASink = new DeclarationPlanning(term).obstacleTo(ready, journal);
        if (stopsASink.isPresent()) {
            return Optional.of(new Finding.Invalid(stopsASink.get()));
        }
        Question question = questionOf(ready, journal);
        // The way back from a rebuild edits nothing, and nothing may stop it.
        if (!ready.isUndoing() && findings.containsKey(question)) {
            return findings.get(question);
        }
        if (ready.rebase().edits().isEmpty() || ready.rebase().isPlannedFrom(journal.live())) {
            return Optional.of(new Finding.Valid(question.carrying(() -> FileEdits.NONE)));
        }
        findings.put(question, Optional.empty());
        term.await(
                term.inBackground(() -> merge(question, ready, journal)),
                valid -> findings.put(question, Optional.of(valid)),
                failure -> {
                    LOG.warn(
                            "migration {} cannot be merged with version {}",
                            question.plan.migration(),
                            question.version,
                            failure);
                    findings.put(
                            question,
                            Optional.of(new Finding.Invalid(
                                    "it makes no valid graph together with what has gone live since it was planned: "
                                            + (failure instanceof SqlException
                                                    ? failure.getMessage()
                                                    : failure.toString()))));
                });
        return Optional.empty();
    }

    private Finding merge(Question question, RunningMigration ready, Journal journal) {
        Optional<Step.MergedText> text = question.carrying(() -> FileEdits.between(
                journal.live().sources(), journal.versionAfter(ready).sources()));
        var _ = planner.read(journal.versionAfter(ready, text).sources());
        return new Finding.Valid(text);
    }

    /** Fails if the outcome is unknown. If the step itself fails, the next check says so. */
    CompletableFuture<Void> append(Step step) {
        Journal journal = term.state().journal();
        var ended = new CompletableFuture<Void>();
        appending = true;
        term.await(
                term.append(step),
                _ -> {
                    appending = false;
                    ended.complete(null);
                },
                failure -> {
                    term.loop().schedule(LeaderTerm.TICK, () -> appending = false);
                    if (failure instanceof StepFailedException && step instanceof Step.Swap swap) {
                        journal.running(swap.migration())
                                .ifPresent(ready -> findings.put(
                                        questionOf(ready, journal),
                                        Optional.of(new Finding.Invalid(failure.getMessage()))));
                    }
                    ended.completeExceptionally(failure);
                });
        return ended;
    }

    void review(Journal journal) {
        findings.keySet()
                .removeIf(question -> question.version != journal.live().number()
                        || journal.running(question.plan.migration()).isEmpty());
        if (!hasLookedAtText && !appending) {
            hasLookedAtText = true;
            mendText(journal.live());
        }
    }

    /** From level 5 on no swap leaves out a semicolon, so one look in each term is enough. */
    private void mendText(GraphVersion live) {
        term.await(
                term.inBackground(() -> FileEdits.between(live.sources(), GraphText.mended(live.sources())))
                        .thenComposeAsync(
                                files -> files.equals(FileEdits.NONE)
                                        ? CompletableFuture.completedFuture(false)
                                        : term.append(new Step.MendText(new Step.MergedText(live.number(), files)))
                                                .thenApply(Verdict::applied),
                                term.loop()),
                mended -> {
                    if (mended) {
                        LOG.info("put missing semicolons into the text of version {}", live.number());
                    }
                },
                failure -> {
                    LOG.warn("could not mend the text of version {}", live.number(), failure);
                    if (Faults.mayPass(failure)) {
                        term.loop().schedule(Duration.ofSeconds(1), () -> hasLookedAtText = false);
                    }
                });
    }

    private Question questionOf(RunningMigration ready, Journal journal) {
        return new Question(PlanId.of(ready), journal.live().number());
    }
}
