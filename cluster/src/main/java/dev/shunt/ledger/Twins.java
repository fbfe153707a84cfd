package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.protocol.LoadInProgress;
import dev.shunt.value.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Forks of a large load's tables and of all below them, which take every write but the load. Reads use them until it has
 * ended, so that other writes show at once and the load only as a whole.
 *
 * <p>Safety: a twin is right only if it was forked just before the load, from a store that was complete, and has been fed
 * ever since. Shards fork whichever twin they lack. So the twins are chosen when the load takes its place, and from then on
 * some may go but none may come or return. Any checkpoint within the load then has all that a replay asks for.
 *
 * @param from the point just before the load
 * @param migrations those that had built their hidden state by then, which has twins too
 * @param round present while some of the origins are behind
 */
public record Twins(
        long load,
        CommitPoint from,
        List<StoreId> tables,
        List<Long> migrations,
        List<Twin> all,
        @Since(SetAside.Round.LEVEL) Optional<LoadRound> round) {

    /**
     * @param accumulators those that the origin had, complete, when the load began
     * @param predecessor the twin of the output that the origin replaces, unless that output takes no part of the load
     */
    record Twin(
            StoreId origin,
            StoreId id,
            List<Integer> accumulators,
            @Since(5) Optional<StoreId> predecessor) {}

    /** They take numbers from {@code firstNumber} on. */
    static Twins of(
            long load,
            LoadInProgress progress,
            Journal journal,
            SetAsides setAside,
            int firstNumber,
            int featureLevel) {
        List<Long> built =
                built(journal).map(current -> current.migration().id()).toList();
        Set<StoreId> below = Downstream.of(progress.tables(), journal.possibleDataflows());
        Set<StoreId> fresh = freshStores(journal, setAside);
        var ids = new HashMap<StoreId, StoreId>();
        var all = new ArrayList<Twin>();
        for (Store store : completeStores(journal, built)) {
            // An output without one is not stamped until the load has ended.
            if (below.contains(store.id()) && (featureLevel >= 5 || !(store instanceof Store.Output))) {
                var id = new StoreId(firstNumber + all.size());
                ids.put(store.id(), id);
                all.add(new Twin(
                        store.id(),
                        id,
                        accumulatorsOf(store),
                        predecessorOf(store).filter(fresh::contains).map(ids::get)));
            }
        }
        return new Twins(load, progress.from(), progress.tables(), built, all, Optional.empty())
                .keptIn(journal, setAside, featureLevel);
    }

    /** Without those whose origins have gone, stopped or gained an accumulator, and without all that those feed. */
    Twins keptIn(Journal journal, SetAsides setAside, int featureLevel) {
        List<Long> built = built(journal)
                .map(current -> current.migration().id())
                .filter(migrations::contains)
                .toList();
        // A node of level 4 counts every migration, and all nodes must keep the same twins.
        Set<StoreId> below =
                Downstream.of(tables, featureLevel >= 5 ? readableDataflows(journal) : journal.possibleDataflows());
        Set<StoreId> fresh = freshStores(journal, setAside);
        Map<StoreId, Twin> candidates = twinsByOrigin();
        var kept = new LinkedHashMap<StoreId, Twin>();
        for (Store store : completeStores(journal, built)) {
            Twin twin = candidates.get(store.id());
            if (twin != null
                    && fresh.contains(store.id())
                    && twin.accumulators.containsAll(accumulatorsOf(store))
                    && sourcesOf(store)
                            .allMatch(source -> kept.containsKey(source)
                                    || (predecessorOf(store).equals(Optional.of(source))
                                            ? twin.predecessor.isEmpty()
                                            : fresh.contains(source) && !below.contains(source)))) {
                kept.put(store.id(), new Twin(store.id(), twin.id, accumulatorsOf(store), twin.predecessor));
            }
        }
        return new Twins(load, from, tables, built, List.copyOf(kept.values()), round.flatMap(own -> own.among(fresh)));
    }

    Twins in(Optional<LoadRound> other) {
        return new Twins(load, from, tables, migrations, all, other);
    }

    /** Whether some of the load may be in a store that this change builds or reads. */
    public boolean reach(PlanFootprint footprint) {
        return footprint.dependsOnAny(tables);
    }

    /**
     * Those of the versions that may be read before the load has ended. A build that the load reaches, and that has no twins,
     * is served only afterwards. It may feed the load to a new accumulator of a live store, but no live view reads that.
     */
    List<Dataflow> readableDataflows(Journal journal) {
        return journal.possibleDataflows(migration -> !areNeededBy(migration, journal));
    }

    /** Whether the migration came too late for twins of its own, though the load reaches state that it adds. */
    boolean areNeededBy(Migration migration, Journal journal) {
        return !migrations.contains(migration.id()) && addsStateBelow(tables, migration, journal);
    }

    /** A change with no rows to scan can do so too: a join of one of these tables with a new one starts empty, but must then be fed. */
    public static boolean addsStateBelow(Collection<StoreId> tables, Migration migration, Journal journal) {
        if (!migration.footprint().dependsOnAny(tables)) {
            return false;
        } else if (migration.needsFilling()) {
            return true;
        }
        Dataflow live = journal.live().dataflow();
        Dataflow next = migration.plan().next().dataflow();
        Set<StoreId> wereBelow = Downstream.of(tables, List.of(live));
        Set<StoreId> areBelow = Downstream.of(tables, List.of(next));
        Map<StoreId, Store> before = live.storesById();
        return next.stores().stream()
                .filter(store -> migration.footprint().owns(store.id()) && areBelow.contains(store.id()))
                .anyMatch(store -> !wereBelow.contains(store.id())
                        || (before.containsKey(store.id())
                                && !accumulatorsOf(before.get(store.id())).containsAll(accumulatorsOf(store))));
    }

    public Map<StoreId, StoreId> byOrigin() {
        var ids = new LinkedHashMap<StoreId, StoreId>();
        all.forEach(twin -> ids.put(twin.origin, twin.id));
        return ids;
    }

    private Map<StoreId, Twin> twinsByOrigin() {
        return all.stream().collect(Collectors.toMap(Twin::origin, twin -> twin));
    }

    /** The dataflow that is in force, with the twins too. */
    public Dataflow beside(Dataflow inForce, Journal journal) {
        Map<StoreId, StoreId> ids = byOrigin();
        var stores = new ArrayList<>(
                round.map(own -> own.over(inForce)).orElse(inForce).stores());
        Map<StoreId, Twin> twins = twinsByOrigin();
        completeStores(journal, migrations).stream()
                .filter(store -> ids.containsKey(store.id()))
                .forEach(store -> stores.add(storeOf(twins.get(store.id()), store, ids)));
        return new Dataflow(stores);
    }

    /** As reads must see them: a check that has a twin fails if that does, whatever the load has put into it so far. */
    public List<RowFailure> asRead(List<RowFailure> failures) {
        Map<StoreId, StoreId> ids = byOrigin();
        return failures.stream()
                .filter(failure -> !ids.containsKey(failure.check()))
                .map(failure -> new RowFailure(
                        originOf(failure.check()).orElse(failure.check()),
                        failure.state(),
                        failure.message(),
                        failure.row()))
                .toList();
    }

    Optional<StoreId> twinOf(StoreId origin) {
        return all.stream()
                .filter(twin -> twin.origin.equals(origin))
                .map(Twin::id)
                .findFirst();
    }

    Optional<StoreId> originOf(StoreId id) {
        return all.stream().filter(twin -> twin.id.equals(id)).map(Twin::origin).findFirst();
    }

    private static Store storeOf(Twin twin, Store origin, Map<StoreId, StoreId> ids) {
        StoreId id = twin.id;
        return switch (origin) {
            case Store.Table table ->
                new Store.Table(id, table.keyColumns(), table.missingValues(), Optional.of(table.id()));
            case Store.Output output -> output.twin(id, twin.predecessor, inputsOver(output, ids));
            case Store.Derived derived -> Stores.like(derived, id, inputsOver(derived, ids), Optional.of(derived.id()));
        };
    }

    private static List<StoreInput> inputsOver(Store.Derived store, Map<StoreId, StoreId> ids) {
        return store.inputs().stream()
                .map(input -> new StoreInput(
                        input.flow().over(source -> ids.getOrDefault(source, source)),
                        input.accumulators(),
                        OptionalInt.empty()))
                .toList();
    }

    private static Stream<RunningMigration> built(Journal journal) {
        return journal.inTransition().stream()
                .filter(current -> current.progress().finished());
    }

    /** Those of the live version and of these migrations, each after those that feed it. */
    private static List<Store> completeStores(Journal journal, List<Long> migrations) {
        Dataflow dataflow = journal.live().dataflow();
        for (RunningMigration current : journal.inTransition()) {
            if (migrations.contains(current.migration().id())) {
                dataflow = current.rebase().transitionOver(dataflow);
            }
        }
        return dataflow.stores();
    }

    /** Those that the shards keep, and that are neither set aside nor stopped by a rebuild. */
    private static Set<StoreId> freshStores(Journal journal, SetAsides setAside) {
        Map<StoreId, Store> inForce = journal.dataflow().storesById();
        var fresh = new HashSet<>(inForce.keySet());
        setAside.all().forEach(group -> group.stores().forEach(fresh::remove));
        for (RunningMigration current : journal.inTransition()) {
            current.stoppedIn(journal.live().dataflow()).stream()
                    .filter(id -> inForce.get(id) instanceof Store.Derived derived
                            && derived.inputs().isEmpty())
                    .forEach(fresh::remove);
        }
        return fresh;
    }

    private static Stream<StoreId> sourcesOf(Store store) {
        return store instanceof Store.Derived derived
                ? derived.inputs().stream()
                        .flatMap(input -> input.flow().source().stores())
                : Stream.empty();
    }

    private static Optional<StoreId> predecessorOf(Store store) {
        return store instanceof Store.Output output ? output.predecessor() : Optional.empty();
    }

    private static List<Integer> accumulatorsOf(Store store) {
        return store instanceof Store.Groups groups
                ? groups.accumulators().stream().map(Accumulator::id).toList()
                : List.of();
    }
}
