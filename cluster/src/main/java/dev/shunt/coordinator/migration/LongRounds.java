package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Step;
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
 * Chooses, as a round of catching up begins, whether its stores are better built again. A difference can be far more than the whole, as when
 * a write empties a large join. The round runs meanwhile. See journal/behind.md.
 */
final class LongRounds {
    private static final Logger LOG = LoggerFactory.getLogger(LongRounds.class);
    /** Most rounds are over by then, and need no plan and no samples. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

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
        // The shards have a round's images once an epoch with it is published.
        Stream.of(term.ledger().latest())
                .filter(latest ->
                        latest.epoch().generation() == term.state().generation().number())
                .flatMap(latest -> latest.setAside().stream())
                .flatMap(group -> group.round().stream())
                .map(SetAside.Round::number)
                .filter(round -> groupIn(round).isPresent())
                .filter(noticed::add)
                .forEach(round -> term.loop().schedule(PATIENCE, () -> judge(round)));
    }

    private Stream<SetAside.Round> rounds() {
        return term.ledger().setAside().rounds().stream();
    }

    private void judge(int round) {
        List<SetAside> read =
                term.ledger().setAside().withViewsIn(term.state().journal().live());
        groupIn(round)
                .filter(group -> read.contains(group) && !term.hasEnded())
                .ifPresent(group -> term.await(
                        admissions.costsOf(group),
                        costs -> costs.ifPresentOrElse(known -> choose(round, known), () -> noticed.remove(round)),
                        failure -> LOG.warn(
                                "could not estimate the stores {}, which are behind", group.stores(), failure)));
    }

    private void choose(int round, RoundCosts costs) {
        LOG.info(
                "the stores of round {} would be built in {} s, and in {} s as they were before",
                round,
                Math.round(costs.now().estimate().seconds()),
                Math.round(costs.before().estimate().seconds()));
        if (costs.outgrowsADisk()) {
            groupIn(round).ifPresent(this::giveUp);
        } else if (costs.hasRoomForABuild()) {
            term.loop()
                    .schedule(
                            costs.favoursABuild() ? Duration.ZERO : costs.longestCatchUp(),
                            () -> groupIn(round)
                                    .filter(this::hasMetOnlyOneHeavyWrite)
                                    .ifPresent(this::giveUp));
        }
    }

    /** A rebuild would not outlast a series of them. */
    private boolean hasMetOnlyOneHeavyWrite(SetAside group) {
        return !term.hasEnded() && Collections.disjoint(group.stores(), hitAgain);
    }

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
