package dev.shunt.coordinator.command;

import dev.shunt.admin.StatusApi.StaleViews;
import dev.shunt.algebra.ClockTables;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Names the views that are not fresh because their time is not what the nodes' clocks say. */
final class WrongTime {
    private final LeaderTerm term;
    private Optional<Duration> noticedAt = Optional.empty();

    WrongTime(LeaderTerm term) {
        this.term = term;
    }

    Optional<StaleViews> in(GraphVersion live, double lagSeconds) {
        Optional<String> reason = term.clock()
                .doubt()
                .or(this::tickAhead)
                .filter(_ -> live.catalog().tables().containsKey(ClockTables.TICKS));
        noticedAt = reason.map(_ -> noticedAt.orElseGet(term.loop()::now));
        return reason.map(why -> new StaleViews(
                viewsOfTheTime(live),
                false,
                why,
                Optional.of(term.ledger().latest().point().position()),
                lagSeconds + term.loop().since(noticedAt.orElseThrow()).toMillis() / 1000.0));
    }

    private Optional<String> tickAhead() {
        return term.clock()
                .time()
                .flatMap(time -> term.sources()
                        .latestTick()
                        .filter(time::contradicts)
                        .map(tick ->
                                "the time in views is %s, and the coordinator's is %s; it goes back once a majority of the nodes' clocks confirms that"
                                        .formatted(tick, time.instant())));
    }

    private static List<String> viewsOfTheTime(GraphVersion live) {
        Catalog catalog = live.catalog();
        Set<StoreId> below = Downstream.of(
                List.of(catalog.tables().get(ClockTables.TICKS).store().id()), List.of(live.dataflow()));
        return catalog.relations().entrySet().stream()
                .filter(view ->
                        view.getValue().readsClock() || view.getValue().stores().anyMatch(below::contains))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
