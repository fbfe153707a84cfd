package dev.shunt.coordinator.migration;

import dev.shunt.admin.Initiator;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Step;
import dev.shunt.planner.Downstream;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Nothing estimates a round of catching up, as nearly all are short. But a difference can be far more than the whole, as when a write empties a
 * large join. So a round that goes on is given up once it has taken twice as long as {@code shunt rebuild} of its views should, or at once if that is refused.
 */
final class LongRounds {
    private static final Logger LOG = LoggerFactory.getLogger(LongRounds.class);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Retracting every row and inserting it again takes about that. */
    private static final int TIMES_A_REBUILD = 2;

    private final LeaderTerm term;
    private final Admissions admissions;
    private final Set<Integer> noticed = new HashSet<>();
    private final Set<StoreId> hitAgain = new HashSet<>();

    LongRounds(LeaderTerm term, Admissions admissions) {
        this.term = term;
        this.admissions = admissions;
    }

    void review() {
        hitAgain.removeIf(store -> !term.ledger().setAside().isBehind(store));
        rounds().filter(round -> round.until().isPresent())
                .forEach(round -> hitAgain.add(round.stores().getFirst()));
        noticed.removeIf(round -> groupIn(round).isEmpty());
        rounds().map(SetAside.Round::number)
                .filter(noticed::add)
                .forEach(round -> term.loop().schedule(PATIENCE, () -> judge(round)));
    }

    private Stream<SetAside.Round> rounds() {
        return term.ledger().setAside().rounds().stream();
    }

    private void judge(int round) {
        Journal journal = term.state().journal();
        List<String> views = groupIn(round)
                .map(group -> Downstream.views(group.stores(), journal.live().catalog()))
                .orElse(List.of());
        if (views.isEmpty() || term.hasEnded()) {
            return;
        }
        PlanOptions options = SetAsideRebuilds.OPTIONS.rebuilding(views);
        term.await(
                admissions.preview(
                        journal,
                        SetAsideRebuilds.request(journal, options, Initiator.SET_ASIDE)
                                .plan()),
                admission -> follow(round, admission),
                failure -> LOG.warn("could not estimate the views {}, which are behind", views, failure));
    }

    private void follow(int round, Admission admission) {
        switch (admission) {
            case Admission.Refused _ -> groupIn(round).ifPresent(this::giveUp);
            case Admission.Admitted admitted -> {
                long millis = (long) (1000
                                * TIMES_A_REBUILD
                                * admitted.forecast().estimate().seconds())
                        - PATIENCE.toMillis();
                term.loop()
                        .schedule(
                                Duration.ofMillis(Math.max(0, millis)),
                                () -> groupIn(round)
                                        .filter(this::hasMetOnlyOneHeavyWrite)
                                        .ifPresent(this::giveUp));
            }
            case Admission.MustWait _ -> {}
        }
    }

    /** A rebuild would not outlast a series of them. */
    private boolean hasMetOnlyOneHeavyWrite(SetAside group) {
        return !term.hasEnded() && Collections.disjoint(group.stores(), hitAgain);
    }

    /** Their rebuild is then judged for itself, as it reuses more than {@code shunt rebuild} would. */
    private void giveUp(SetAside group) {
        LOG.warn("the stores {} stop catching up, and are built again", group.stores());
        term.afterwards(
                term.append(new Step.GiveUpRound(group.round().orElseThrow().number())), () -> {});
    }

    private Optional<SetAside> groupIn(int round) {
        return term.ledger().setAside().all().stream()
                .filter(group ->
                        group.round().filter(own -> own.number() == round).isPresent())
                .findFirst();
    }
}
