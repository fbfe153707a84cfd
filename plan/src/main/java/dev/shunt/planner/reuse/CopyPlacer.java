package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Copy;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Exclusions;
import dev.shunt.planner.wiring.ForeignKey;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.RemoteConditions;
import dev.shunt.planner.wiring.RemoteReads;
import dev.shunt.planner.wiring.StoredCopies;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Finds the copies, demand and referrers through which edges reach rows on other shards. Each is a live one if it can be, a
 * fork of a live one if it follows a fork or a widened index, and otherwise new. A column that the live copies lack goes into one more copy, which
 * is filled from the live demand, so that none of the rows that refer to it is read.
 *
 * <p>Safety: none of these stores has a filter that an edit could change. So a fork of one is never owed rows: it is the live
 * one's edge, moved onto the forks above.
 */
final class CopyPlacer {
    /** Each is one more probe for every row that reads them all. */
    private static final int MOST_COPIES_IN_A_FAMILY = 3;

    /** Each is one more probe too, if a cheap one. */
    private static final int MOST_EXCLUSIONS_OF_A_KEY = 2;

    private static final int MOST_LISTED_REFERRERS = 256;

    /**
     * Who reads an edge.
     *
     * @param store empty for a view
     * @param accustomed what it read before, and goes on reading if there is a choice
     * @param fromTheStart whether the edge has no fill, so that all it reads must have its rows when the transition begins
     */
    record Reader(Optional<StoreId> store, Set<StoreId> accustomed, boolean fromTheStart) {}

    private record Added(Store.Derived store, ForeignKey key, Supplier<Edge> edge) {}

    private record Demand(ForeignKey key, int partitionWidth) {}

    private record Excluding(Exclusions.Condition condition, Optional<StoreId> forkOf) {}

    private record Forked(StoreId origin, Copy.Family family) {}

    private final ReuseState reuse;
    private final StoredCopies live;
    private final Set<StoreId> distrusted;
    private final Set<Copy.Family> replaced;
    private final Circuit known;
    private final Map<StoreId, Added> added = new LinkedHashMap<>();
    private final LiveKeys keys;

    /** What feeds the forks of demand and referrers while their widened host is being built. */
    private final Map<StoreId, Edge> untilSwap = new HashMap<>();

    private final Map<Demand, StoreId> demands = new HashMap<>();
    private final Map<ForeignKey, StoreId> referrers = new HashMap<>();
    private final Map<Forked, Copy> forks = new HashMap<>();
    private final Map<Copy.Family, List<Copy>> built = new HashMap<>();
    private final Map<Excluding, StoreId> exclusions = new HashMap<>();

    /** The conditions by which patches take rows out. Few are likely to fail them, or the stores would be built anew. */
    private final Set<Exclusions.Condition> narrowing = new LinkedHashSet<>();

    /** The new copies that may still gain columns. */
    private final Set<StoreId> open = new HashSet<>();

    private final Set<StoreId> widened = new LinkedHashSet<>();
    private final Map<StoreId, Set<StoreId>> copiesRead = new HashMap<>();
    private boolean mayReplace = true;

    /**
     * @param distrusted live stores that get no new reader
     * @param replaced the families in which one new copy is to take the place of the live ones. It gains those found to need that
     * @param featureLevel the cluster's
     */
    CopyPlacer(ReuseState reuse, Set<StoreId> distrusted, Set<Copy.Family> replaced, int featureLevel) {
        this.reuse = reuse;
        keys = new LiveKeys(reuse, featureLevel);
        this.live = reuse.live().copies();
        this.distrusted = distrusted;
        this.replaced = replaced;
        known = reuse.circuit().copy();
        live.stored().stores().stream().filter(store -> live.has(store.id())).forEach(known::put);
        reuse.steps().values().stream()
                .filter(step -> featureLevel >= Exclusions.FEATURE_LEVEL
                        && step.method().forks())
                .flatMap(step -> step.during().stream())
                .filter(edge -> edge.fill() && !edge.input().lookups().isEmpty())
                .forEach(edge -> narrowing.addAll(new RemoteConditions(edge, known).failed()));
    }

    /** Whether live stores, with no new one, lead to all that the edge looks up. */
    static boolean needsNothingNew(Edge edge, UnaryOperator<StoreId> toLive, ReuseState reuse) {
        StoredCopies live = reuse.live().copies();
        Edge rest = new RemoteConditions(edge, reuse.circuit())
                .through(new LiveExclusions(live, key -> key.of(toLive.apply(key.host()))));
        return new RemoteReads(rest, reuse.circuit()).requests().stream().allMatch(request -> {
            Copy.Family family = request.family().map(toLive);
            List<Copy> copies = live.copiesOf(family);
            return !copies.isEmpty()
                    && !live.referrersOf(family.foreignKey()).isEmpty()
                    && request.columns().stream()
                            .map(column -> column.map(toLive))
                            .allMatch(column -> copies.stream()
                                    .anyMatch(copy -> copy.columns().contains(column)));
        });
    }

    Edge route(Edge edge, Reader reader) {
        if (edge.input().lookups().isEmpty()) {
            return edge;
        }
        Edge rest = new RemoteConditions(edge, known).through(new RemoteConditions.Provider() {
            @Override
            public List<Exclusions.Condition> conditionsOf(ForeignKey key) {
                return Stream.concat(
                                new LiveExclusions(live, keys::originOf).conditionsOf(key).stream(),
                                narrowing.stream()
                                        .filter(each -> each.foreignKey().equals(key)))
                        .distinct()
                        .toList();
            }

            @Override
            public Optional<StoreId> exclusions(Exclusions.Condition condition) {
                Optional<StoreId> chosen = chooseExclusions(condition, reader);
                reader.store.ifPresent(
                        store -> chosen.ifPresent(copiesRead.computeIfAbsent(store, _ -> new HashSet<>())::add));
                return chosen;
            }

            @Override
            public StoreId referrers(ForeignKey key) {
                return referrersOf(key, reader);
            }
        });
        return new RemoteReads(rest, known).through(new RemoteReads.Provider() {
            @Override
            public List<Copy> copies(Copy.Family family, Set<Copy.Column> columns) {
                List<Copy> chosen = choose(family, columns, reader);
                reader.store.ifPresent(store -> chosen.forEach(copy ->
                        copiesRead.computeIfAbsent(store, _ -> new HashSet<>()).add(copy.id())));
                return chosen;
            }

            @Override
            public StoreId referrers(ForeignKey key) {
                return referrersOf(key, reader);
            }
        });
    }

    /** Present for the stores that this has added. */
    Optional<Store.Derived> store(StoreId id) {
        return Optional.ofNullable(added.get(id)).map(Added::store);
    }

    /** What feeds one of those after the swap. It is yet to be routed. */
    Edge edgeInto(StoreId id) {
        return added.get(id).edge.get();
    }

    Edge edgeUntilSwapInto(StoreId id) {
        Added own = added.get(id);
        return untilSwap
                .getOrDefault(id, edgeInto(id))
                .withFill(own.store.forkOf().isEmpty() && reuse.owesRows(own.key.host()));
    }

    /** Whether an edge of the transition has no fill, though it has rows to give. */
    boolean hasRowsAtOnce(Edge edge, StoreId into) {
        Optional<StoreId> rows = added.containsKey(into)
                ? Optional.of(added.get(into).key.host())
                : edge.input().root();
        return !edge.fill() && rows.filter(reuse::owesRows).isPresent();
    }

    boolean replacesAny() {
        return mayReplace && !replaced.isEmpty();
    }

    boolean isReplaced(StoreId store) {
        return mayReplace && live.familyOf(store).filter(replaced::contains).isPresent();
    }

    /** The copies that have gained a column since this was last called. */
    List<StoreId> takeWidened() {
        List<StoreId> taken = List.copyOf(widened);
        widened.clear();
        return taken;
    }

    /** Once the next version has what it reads. What only the transition or a retained part needs then gets copies of its own. */
    void close() {
        open.clear();
        mayReplace = false;
    }

    /** Live ones are read until one copy takes the place of all in their family. New ones are only for columns that no copy has. */
    private Optional<StoreId> chooseExclusions(Exclusions.Condition condition, Reader reader) {
        ForeignKey key = condition.foreignKey();
        Exclusions.Condition original = condition.of(keys.originOf(key));
        if (replaced.contains(condition.family()) && (mayReplace || !reader.fromTheStart)) {
            return Optional.empty();
        }
        List<Exclusions> old = live.exclusionsOf(original.foreignKey());
        Optional<StoreId> same = old.stream()
                .filter(each -> each.condition().equals(original) && mayRead(each.id(), reader))
                .map(Exclusions::id)
                .min(inOrderOfPreference(reader));
        if (same.isPresent()) {
            return original.equals(condition) ? same : Optional.of(exclusions(condition, same));
        }
        List<Copy> copies = live.copiesOf(original.family());
        boolean isCopied = condition.columns().stream()
                .allMatch(column -> column.inEveryCopy(
                                        known.store(condition.family().target()))
                                .isPresent()
                        || copies.stream().anyMatch(copy -> copy.columns().contains(column)));
        long others = exclusions.keySet().stream()
                .filter(each -> each.forkOf.isEmpty())
                .map(Excluding::condition)
                .filter(each -> each.foreignKey().equals(key) && !each.equals(condition))
                .count();
        boolean pays = !isCopied && !copies.isEmpty() && old.size() + others < MOST_EXCLUSIONS_OF_A_KEY;
        return narrowing.contains(condition)
                        && !reader.fromTheStart
                        && (pays || exclusions.containsKey(new Excluding(condition, Optional.empty())))
                ? Optional.of(exclusions(condition, Optional.empty()))
                : Optional.empty();
    }

    private StoreId exclusions(Exclusions.Condition condition, Optional<StoreId> forkOf) {
        return exclusions.computeIfAbsent(new Excluding(condition, forkOf), _ -> {
            StoreId demand = demandOf(condition.family());
            var own = new Exclusions(new StoreId(reuse.nextNumber()), condition);
            ForeignKey key = condition.foreignKey();
            add(new Store.Index(own.id(), 1 + key.key().size(), 1, List.of(), forkOf), key, () -> own.edgeFrom(demand));
            return own.id();
        });
    }

    private StoreId demandOf(Copy.Family family) {
        return demands.computeIfAbsent(
                new Demand(family.foreignKey(), known.store(family.target()).partitionWidth()), this::demand);
    }

    private List<Copy> choose(Copy.Family family, Set<Copy.Column> columns, Reader reader) {
        var candidates = new ArrayList<Copy>();
        List<Copy> fresh = built.getOrDefault(family, List.of()).stream()
                .filter(copy ->
                        reader.store.filter(store -> reads(copy.id(), store)).isEmpty())
                .toList();
        List<Copy> old = mayReplace && replaced.contains(family) ? List.of() : startingWithRows(family, reader);
        boolean prefersNew = replaced.contains(family) && !reader.fromTheStart;
        candidates.addAll(prefersNew ? fresh : old);
        if (!reader.fromTheStart) {
            candidates.addAll(prefersNew ? old : fresh);
        }
        var chosen = new ArrayList<Copy>();
        var missing = new LinkedHashSet<>(columns);
        while (!candidates.isEmpty() && (chosen.isEmpty() || !missing.isEmpty())) {
            Copy best = Collections.max(
                    candidates,
                    Comparator.comparing((Copy copy) -> reader.accustomed.contains(copy.id())
                                    && (missing.isEmpty() || !Collections.disjoint(copy.columns(), missing)))
                            .thenComparingLong(copy -> copy.columns().stream()
                                    .filter(missing::contains)
                                    .count()));
            if (!missing.removeAll(best.columns()) && !missing.isEmpty()) {
                break;
            }
            chosen.add(best);
        }
        if (chosen.isEmpty() || !missing.isEmpty()) {
            // An accumulator that nothing else reads any more would be kept up for a copy that has it.
            if (mayReplace && old.size() >= (passesGroups(family) ? 1 : MOST_COPIES_IN_A_FAMILY)) {
                replaced.add(family);
            }
            Copy copy = fresh.stream()
                    .filter(each -> open.contains(each.id()))
                    .findFirst()
                    .orElseGet(() -> build(family));
            if (copy.columns()
                    .addAll(missing.stream()
                            .filter(column -> !copy.columns().contains(column))
                            .toList())) {
                widened.add(copy.id());
            }
            chosen.add(copy);
        }
        return chosen;
    }

    private boolean passesGroups(Copy.Family family) {
        return Stream.concat(Stream.of(family.target()), family.through().stream())
                .anyMatch(store -> known.store(store) instanceof Store.Groups);
    }

    /** As when employees look up their manager's manager: one copy cannot hold both the manager's columns and those. */
    private boolean reads(StoreId copy, StoreId store) {
        return copy.equals(store)
                || copiesRead.getOrDefault(copy, Set.of()).stream().anyMatch(input -> reads(input, store));
    }

    private List<Copy> startingWithRows(Copy.Family family, Reader reader) {
        Copy.Family origin = family.map(reuse::original).of(keys.originOf(family.foreignKey()));
        return live.copiesOf(origin).stream()
                .filter(copy -> mayRead(copy.id(), reader))
                .sorted(Comparator.comparing(Copy::id, inOrderOfPreference(reader)))
                .flatMap(copy -> origin.equals(family) ? Stream.of(copy) : fork(copy, family, reader).stream())
                .toList();
    }

    /**
     * A column whose accumulator a fork has left behind goes on being fed from the originals. Nobody reads it, but a retraction
     * must find its row. Such a fork is only for the readers that cannot wait for a new copy.
     */
    private Optional<Copy> fork(Copy origin, Copy.Family family, Reader reader) {
        var columns = new ArrayList<Copy.Column>();
        for (Copy.Column column : origin.columns()) {
            var stores = new ArrayDeque<>(family.through());
            stores.addFirst(family.target());
            Copy.Column moved = column.map(
                    store -> stores.size() > family.through().size() || known.store(store) instanceof Store.Derived
                            ? stores.remove()
                            : store);
            if (!moved.isIn(known) && !reader.fromTheStart) {
                return Optional.empty();
            }
            columns.add(moved.isIn(known) ? moved : column);
        }
        return Optional.of(forks.computeIfAbsent(
                new Forked(origin.id(), family), _ -> add(family, columns, Optional.of(origin.id()))));
    }

    private Copy build(Copy.Family family) {
        Copy copy = add(family, new ArrayList<>(), Optional.empty());
        built.computeIfAbsent(family, _ -> new ArrayList<>()).add(copy);
        open.add(copy.id());
        return copy;
    }

    private Copy add(Copy.Family family, List<Copy.Column> columns, Optional<StoreId> forkOf) {
        ForeignKey key = family.foreignKey();
        StoreId demand = demandOf(family);
        var copy = new Copy(new StoreId(reuse.nextNumber()), family, columns);
        add(new Store.Index(copy.id(), copy.keyWidth(), 1, List.of(), forkOf), key, () -> copy.edgeFrom(demand));
        return copy;
    }

    private StoreId demand(Demand wanted) {
        return keptOrAdded(
                wanted.key,
                live.demandsOf(keys.originOf(wanted.key)).stream()
                        .filter(store -> store.partitionWidth() == wanted.partitionWidth),
                new Reader(Optional.empty(), Set.of(), false),
                id -> new Store.Groups(
                        id,
                        wanted.key.key().size() + 1,
                        wanted.partitionWidth,
                        List.of(new Accumulator(reuse.nextNumber(), Accumulator.Kind.BIGINT_TOTAL)),
                        List.of(),
                        Optional.empty()),
                key -> key.intoDemand(known));
    }

    private StoreId referrersOf(ForeignKey key, Reader reader) {
        Optional<StoreId> kept =
                preferred(live.referrersOf(key).stream(), reader).map(Store::id);
        return kept.orElseGet(() -> referrers.computeIfAbsent(
                key,
                _ -> keptOrAdded(
                        key,
                        live.referrersOf(keys.originOf(key)).stream(),
                        reader,
                        id -> new Store.Index(
                                id,
                                1 + key.key().size(),
                                1,
                                OptionalInt.of(MOST_LISTED_REFERRERS),
                                List.of(),
                                Optional.empty()),
                        over -> over.intoReferrers(known))));
    }

    /** {@code alike} are live stores of the key, or of its {@linkplain LiveKeys origin}. */
    private StoreId keptOrAdded(
            ForeignKey key,
            Stream<Store> alike,
            Reader reader,
            Function<StoreId, Store.Derived> shape,
            Function<ForeignKey, Edge> edge) {
        Optional<Store> found = preferred(alike, reader);
        if (found.isPresent() && keys.originOf(key).equals(key)) {
            return found.get().id();
        }
        var id = new StoreId(reuse.nextNumber());
        add(
                found.map(origin -> Stores.like((Store.Derived) origin, id, List.of(), Optional.of(origin.id())))
                        .orElseGet(() -> shape.apply(id)),
                key,
                () -> edge.apply(key));
        found.flatMap(_ -> keys.beforeWidening(key)).ifPresent(old -> untilSwap.put(id, edge.apply(old)));
        return id;
    }

    private Optional<Store> preferred(Stream<Store> stores, Reader reader) {
        return stores.filter(store -> mayRead(store.id(), reader))
                .min(Comparator.comparing(Store::id, inOrderOfPreference(reader)));
    }

    private boolean mayRead(StoreId store, Reader reader) {
        return !distrusted.contains(store) || reader.accustomed.contains(store);
    }

    /** Migrations that ran side by side may each have built one. New readers agree on the oldest that is in use. */
    private Comparator<StoreId> inOrderOfPreference(Reader reader) {
        return Comparator.comparing((StoreId store) -> !reader.accustomed.contains(store))
                .thenComparing(store -> !reuse.live()
                        .storedInUse()
                        .contains(Part.first(live.stored().store(store))))
                .thenComparingInt(StoreId::number);
    }

    private void add(Store.Derived store, ForeignKey key, Supplier<Edge> edge) {
        added.put(store.id(), new Added(store, key, edge));
        known.put(store);
    }
}
