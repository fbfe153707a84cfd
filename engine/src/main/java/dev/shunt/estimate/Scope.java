package dev.shunt.estimate;

import dev.shunt.algebra.ClockTables;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.wiring.Exclusions;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.value.Lists;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The part of a transition that is work: the inputs that it adds to the live dataflow. */
public final class Scope {
    /** Rows that all inputs together evaluate for one estimate, which bounds the time that it takes. */
    private static final int ROWS_OF_A_GLANCE = 10_000;

    private static final int ROWS_OF_A_CLOSE_LOOK = 100_000;

    /** From all stores together. A first build's many inputs rest on a few tables, and 64 rows of those cannot tell how many groups there are. */
    private static final int ROWS_DRAWN_AT_A_GLANCE = 5_000;

    private final Dataflow liveDataflow;
    private final Map<StoreId, Store> live;
    private final Map<StoreId, Store> stores;
    private final List<Store> inOrder;
    private final Set<Set<StoreId>> liveSources = new HashSet<>();
    private final Map<StoreId, List<StoreInput>> added = new LinkedHashMap<>();
    private final Change change;
    private final Optional<Scope> wayBack;

    /** What all the scopes of one change share: the table of the clock's ticks, and the version that it leads to. */
    private record Change(Optional<StoreId> ticks, GraphVersion next) {
        static Change between(GraphVersion live, GraphVersion next) {
            return new Change(
                    Optional.ofNullable(live.catalog().tables().get(ClockTables.TICKS))
                            .map(table -> table.store().id()),
                    next);
        }
    }

    public Scope(GraphVersion live, Plan plan) {
        this(live.dataflow(), plan, Change.between(live, plan.next()));
    }

    /** Of no work at all. */
    Scope(GraphVersion live) {
        this(live.dataflow(), live.dataflow(), Change.between(live, live), Optional.empty());
    }

    private Scope(Dataflow live, Plan plan, Change change) {
        this(
                live,
                plan.transition(),
                change,
                plan.rebuild()
                        .map(rebuild -> ofWayBack(live, rebuild.restoration().transition(), change)));
    }

    /** It starts from the live stores as it has them itself, which is without what was retained. */
    private static Scope ofWayBack(Dataflow live, Dataflow restoration, Change change) {
        Set<StoreId> present = live.storesById().keySet();
        List<Store> kept = restoration.stores().stream()
                .filter(store -> present.contains(store.id()))
                .toList();
        return new Scope(new Dataflow(kept), restoration, change, Optional.empty());
    }

    private Scope(Dataflow live, Dataflow transition, Change change, Optional<Scope> wayBack) {
        this(live, transition, change, wayBack, Lists.concatenate(live.stores(), transition.stores()));
    }

    private Scope(Dataflow live, Dataflow transition, Change change, Optional<Scope> wayBack, List<Store> inOrder) {
        this.change = change;
        this.wayBack = wayBack;
        liveDataflow = live;
        this.live = live.storesById();
        stores = transition.storesById();
        this.inOrder = inOrder;
        for (Store store : live.stores()) {
            if (store instanceof Store.Derived derived) {
                derived.inputs().stream()
                        .map(input -> input.flow().source())
                        .filter(Source.Joined.class::isInstance)
                        .forEach(join -> liveSources.add(Set.copyOf(storesOf(join))));
            }
        }
        for (Store store : transition.stores()) {
            if (store instanceof Store.Derived derived) {
                List<StoreInput> before =
                        this.live.get(store.id()) instanceof Store.Derived old ? old.inputs() : List.of();
                List<StoreInput> inputs = derived.inputs().stream()
                        .filter(input -> !before.contains(input))
                        .toList();
                if (!inputs.isEmpty() || !isLive(store.id())) {
                    added.put(store.id(), inputs);
                }
            }
        }
    }

    /** The live stores whose rows the added inputs will read or write, and those of the way back. */
    public List<StoreId> sampled() {
        Stream<StoreId> read = added.values().stream()
                .flatMap(List::stream)
                .map(input -> input.flow().source())
                .flatMap(source -> Stream.concat(storesOf(source).stream(), demandsOfExclusionsIn(source)));
        Stream<StoreId> own = Stream.concat(read, added.keySet().stream()).flatMap(store -> holderOf(store).stream());
        return Stream.concat(own, wayBack.stream().flatMap(back -> back.sampled().stream()))
                .distinct()
                .toList();
    }

    private Stream<StoreId> demandsOfExclusionsIn(Source source) {
        return source instanceof Source.LookedUp lookedUp
                ? lookedUp.lookups().stream().flatMap(lookup -> demandOfExclusions(lookup).stream())
                : Stream.empty();
    }

    /** If the lookup is of exclusions, the store of all the keys of which those are some. */
    Optional<StoreId> demandOfExclusions(Source.Lookup lookup) {
        return lookup.referrers().isPresent() && store(lookup.side().store()) instanceof Store.Index copy
                ? copy.inputs().stream()
                        .limit(1)
                        .map(StoreInput::flow)
                        .filter(Exclusions::areFedBy)
                        .flatMap(flow -> flow.source().stores())
                        .findFirst()
                : Optional.empty();
    }

    /** The work of rolling a rebuild back. */
    Optional<Scope> wayBack() {
        return wayBack;
    }

    /** Those that a close look under writes needs too, to compare the new state with what it replaces. */
    public List<StoreId> sampledToCompare() {
        return Stream.of(ofWhatIsFreed(), ofWhatLasts())
                .flatMap(scope -> scope.sampled().stream())
                .distinct()
                .toList();
    }

    /** The next version's dataflow, without what it only retains. */
    Dataflow kept() {
        return (change.next.retainsPrior() ? change.next.released() : change.next).dataflow();
    }

    /** The work of adding what the live dataflow has and the {@link #kept} one lacks, whose upkeep is what the change saves. */
    Scope ofWhatIsFreed() {
        List<Store> kept = kept().stores().stream()
                .filter(store -> isLive(store.id()))
                .map(this::keptOf)
                .toList();
        var freed = new Scope(new Dataflow(kept), liveDataflow, change, Optional.empty(), liveDataflow.stores());
        freed.liveSources.addAll(liveSources);
        return freed;
    }

    /** The work of adding what the {@link #kept} dataflow has and the live one lacks. */
    Scope ofWhatLasts() {
        return new Scope(liveDataflow, kept(), change, Optional.empty());
    }

    boolean isTicks(StoreId store) {
        return change.ticks.equals(Optional.of(store));
    }

    /** As it is now, less the inputs of the accumulators that it loses. An input that is only exchanged saves nothing. */
    private Store keptOf(Store next) {
        Store present = live.get(next.id());
        if (!(present instanceof Store.Groups groups && next instanceof Store.Groups after)) {
            return present;
        }
        List<Integer> staying =
                after.accumulators().stream().map(Accumulator::id).toList();
        List<StoreInput> inputs = groups.inputs().stream()
                .filter(input -> staying.containsAll(input.accumulators()))
                .toList();
        return Stores.like(groups, groups.id(), inputs, groups.forkOf());
    }

    /** For an {@code apply} that is waiting, and that only a gross excess would stop. */
    public Depth glance(int shards) {
        int least = Math.clamp(ROWS_DRAWN_AT_A_GLANCE / Math.max(1, sampled().size()), 64, 256);
        return Depth.onFewShards(Math.clamp(ROWS_OF_A_GLANCE / inputs(), least, 1_000), shards);
    }

    public Depth closeLook(int shards) {
        return Depth.onAllShards(Math.clamp(ROWS_OF_A_CLOSE_LOOK / inputs(), 400, 8_000), shards);
    }

    private int inputs() {
        return Math.max(1, added.values().stream().mapToInt(List::size).sum());
    }

    /**
     * The stores of both versions, each with inputs that say what it holds and not how it is patched. A fork has those
     * of its original, as an edit that can be patched seldom changes a key. Groups need none, as their key is known.
     */
    Dataflow asFinished() {
        var all = new LinkedHashMap<StoreId, Store>();
        for (Store store : inOrder) {
            Store model = holderOf(store.id()).map(live::get).orElse(store);
            all.put(
                    store.id(),
                    model instanceof Store.Derived derived && !(model instanceof Store.Groups)
                            ? Stores.like(derived, store.id(), derived.inputs(), Optional.empty())
                            : store.shapeFor(store.id()));
        }
        return new Dataflow(List.copyOf(all.values()));
    }

    /** In the order of the dataflow. */
    Map<StoreId, List<StoreInput>> added() {
        return added;
    }

    Store store(StoreId id) {
        return stores.get(id);
    }

    /** The shape that a store's first rows have now. */
    Store asSampled(StoreId id) {
        return holderOf(id).map(live::get).orElse(store(id));
    }

    boolean isLive(StoreId id) {
        return live.containsKey(id);
    }

    /** Whether some live store is fed by a join of the same stores. */
    boolean isKeptFresh(Source source) {
        return liveSources.contains(Set.copyOf(storesOf(source)));
    }

    /** The live store that has the rows which this one starts with, if it starts with any. */
    Optional<StoreId> holderOf(StoreId id) {
        if (isLive(id)) {
            return Optional.of(id);
        }
        return stores.get(id) instanceof Store.Derived derived
                ? derived.forkOf().flatMap(this::holderOf)
                : Optional.empty();
    }

    static List<StoreId> storesOf(Source source) {
        return switch (source) {
            case Source.Unit _ -> List.of();
            case Source.Stored(StoreId store) -> List.of(store);
            case Source.FedValues values -> List.of(values.store());
            case Source.LookedUp lookedUp ->
                lookedUp.sides().stream().map(Source.Side::store).distinct().toList();
            case Source.Joined joined ->
                List.of(joined.left().store(), joined.right().store());
        };
    }
}
