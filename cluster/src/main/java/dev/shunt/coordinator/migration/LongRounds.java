package dev.shunt.coordinator.migration;

import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Step;
import dev.shunt.planner.Downstream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Nothing estimates a round of catching up, as nearly all are short. One that goes on is judged as {@code shunt rebuild} of its views would be, and given up if that is refused. */
final class LongRounds {
    private static final Logger LOG = LoggerFactory.getLogger(LongRounds.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final LeaderTerm term;
    private final Admissions admissions;
    private final Set<Integer> noticed = new HashSet<>();

    LongRounds(LeaderTerm term, Admissions admissions) {
        this.term = term;
        this.admissions = admissions;
    }

    void review() {
        noticed.removeIf(round -> groupIn(round).isEmpty());
        term.ledger().setAside().all().stream()
                .flatMap(group -> group.round().stream())
                .map(SetAside.Round::number)
                .filter(noticed::add)
                .forEach(round -> term.loop().schedule(PATIENCE, () -> judge(round)));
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
                        SetAsideRebuilds.request(journal, options, SetAsideRebuilds.TOKEN_PREFIX)
                                .plan()),
                admission -> {
                    if (admission instanceof Admission.Refused) {
                        groupIn(round).ifPresent(this::giveUp);
                    }
                },
                failure -> LOG.warn("could not estimate the views {}, which are behind", views, failure));
    }

    /** Their rebuild is then judged for itself, as it reuses more than {@code shunt rebuild} would. */
    private void giveUp(SetAside group) {
        LOG.warn("the stores {} stop catching up, as that may not fit", group.stores());
        var step = new Step.SetAsideStores(
                group.round().orElseThrow().stores(),
                group.cause(),
                group.reason(),
                term.loop().wallMillis());
        term.afterwards(term.append(step), () -> {});
    }

    private Optional<SetAside> groupIn(int round) {
        return term.ledger().setAside().all().stream()
                .filter(group ->
                        group.round().filter(own -> own.number() == round).isPresent())
                .findFirst();
    }
}
