package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.ChangePosition;
import dev.shunt.database.Freeze;
import dev.shunt.database.UncopiedTable;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.changelog.Stamp;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.Twins;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.storage.CheckpointId;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides which outputs get a position, and when. Only the end of a checkpoint is a place at which every replay stops too. So outputs are
 * stamped in an empty epoch just before each, and checkpoints come sooner while an output has changes.
 */
final class Stamper {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    /** Only a stamp drops old changes, so an idle cluster needs one now and then. */
    private static final Duration IDLE_INTERVAL = Duration.ofMinutes(1);

    private final LeaderTerm term;
    private final Duration beganAt;

    /** Those that have not been written since their last stamp. */
    private final Set<StoreId> unchanged = new HashSet<>();

    /** Those that equalled their views after the last epoch. During a large load, a twin stands for its output. */
    private List<StoreId> whole = List.of();

    /** The grantees of each output after the last epoch. */
    private Map<StoreId, List<String>> readers = Map.of();

    /** The tables that held some output back after the last epoch, or could have. */
    private List<UncopiedTable> uncopied = List.of();

    private ChangePosition position;
    private Duration stampedAt = Duration.ZERO;
    private Duration epochEndedAt = Duration.ZERO;
    private boolean awaitsCut;

    Stamper(LeaderTerm term) {
        this.term = term;
        beganAt = term.loop().now();
    }

    void epochEnded(
            Ledger.Work work, List<ToWorker.EpochReport> reports, List<RowFailure> failures, boolean publishable) {
        GraphVersion live = work.journal().live();
        List<Store.Output> outputs = live.dataflow().outputs();
        epochEndedAt = term.loop().now();
        if (position == null || position.version() != live.number()) {
            readers = readersIn(live);
            // A new subscriber waits for a stamp of this version, and a new grantee for one that lists them.
            unchanged.clear();
        }
        position = new ChangePosition(live.number(), work.writes().end().position());
        unchanged.removeIf(output ->
                reports.stream().anyMatch(report -> report.rowsWritten().containsKey(output)));
        uncopied = outputs.isEmpty() || !publishable ? List.of() : term.uncopiedTables();
        if (outputs.isEmpty() || !publishable) {
            whole = List.of();
            return;
        }
        var behind = new HashSet<StoreId>();
        Map<StoreId, StoreId> twins = work.twins().map(Twins::byOrigin).orElse(Map.of());
        work.writes().load().ifPresent(load -> behind.addAll(Downstream.of(load.tables(), List.of(live.dataflow()))));
        behind.removeAll(twins.keySet());
        if (!uncopied.isEmpty()) {
            behind.addAll(
                    Downstream.of(uncopied.stream().map(UncopiedTable::store).toList(), List.of(live.dataflow())));
        }
        work.setAside().all().forEach(group -> behind.addAll(group.stores()));
        work.twins()
                .map(some -> some.asRead(failures))
                .orElse(failures)
                .forEach(failure -> behind.add(failure.check()));
        List<String> frozen = work.journal().freeze().map(Freeze::views).orElse(List.of());
        whole = outputs.stream()
                .filter(output -> !behind.contains(output.id()) && !frozen.contains(output.view()))
                .filter(output ->
                        live.catalog().relations().get(output.view()).stores().noneMatch(behind::contains))
                .map(output -> twins.getOrDefault(output.id(), output.id()))
                .toList();
    }

    private static Map<StoreId, List<String>> readersIn(GraphVersion live) {
        var readers = new LinkedHashMap<StoreId, List<String>>();
        live.dataflow()
                .outputs()
                .forEach(output ->
                        readers.put(output.id(), live.catalog().grants().readersOf(output.view())));
        readers.values().removeIf(List::isEmpty);
        return readers;
    }

    boolean wantsACheckpoint() {
        return awaitsCut
                || (!unchanged.containsAll(whole)
                        && term.loop().since(stampedAt).compareTo(INTERVAL) >= 0);
    }

    boolean wantsAnEpoch() {
        // The end of a copy is logged without rows, and so brings no epoch by itself.
        return (!uncopied.isEmpty() && !uncopied.equals(term.uncopiedTables()))
                || (!whole.isEmpty() && term.loop().since(epochEndedAt).compareTo(IDLE_INTERVAL) >= 0);
    }

    /** The stamp that must come before the checkpoint which is due. The dataflow must be that of the last epoch. */
    Stamp take(long generation) {
        awaitsCut = true;
        stampedAt = term.loop().now();
        unchanged.clear();
        unchanged.addAll(whole);
        var checkpoint =
                new CheckpointId(generation, term.state().checkpoint().id().number() + 1);
        return new Stamp(
                position,
                checkpoint,
                term.loop().wallMillis(),
                whole,
                readers,
                Optional.of(true),
                Optional.of(term.loop().since(beganAt).toMillis()));
    }

    boolean hasStampToGive() {
        return !awaitsCut && !whole.isEmpty();
    }

    void cut() {
        awaitsCut = false;
    }
}
