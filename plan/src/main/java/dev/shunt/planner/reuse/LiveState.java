package dev.shunt.planner.reuse;

import dev.shunt.algebra.ClockTables;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.layout.GroupKey;
import dev.shunt.planner.layout.IndexedRows;
import dev.shunt.planner.layout.Likeness;
import dev.shunt.planner.layout.LiveRoots;
import dev.shunt.planner.layout.LiveSide;
import dev.shunt.planner.layout.Precedent;
import dev.shunt.planner.layout.Provenance;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.ForeignKey;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Lifting;
import dev.shunt.planner.wiring.Lowering;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.StoredCopies;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The live stores, to be searched. */
public final class LiveState implements Precedent {
    private final Catalog catalog;
    private final StoredCopies copies;
    /** Without copies, demand and referrers. */
    private final Circuit circuit;

    private final Set<Part> storedInUse;
    private final Map<StoreId, Label> labelsOfCopies = new HashMap<>();
    /** The others are retained from the version before. */
    private final Set<Part> inUse;

    private final Map<StoreId, Label> labels = new LinkedHashMap<>();
    private final Map<Identity, List<Label>> byIdentity = new HashMap<>();
    private final Map<Identity, List<Label>> byGroupedRows = new HashMap<>();
    private final Map<Long, List<Label>> indexesByOutline = new HashMap<>();
    private final Set<Long> rankingOutlines = new HashSet<>();
    private final Map<String, Set<LiveJoin>> joinsBehindViews = new HashMap<>();
    private final Map<List<StoreId>, List<Store.Derived>> byInput = new HashMap<>();
    private final Map<String, Set<StoreId>> behindViews = new HashMap<>();
    private final Map<String, List<Part>> partsBehindViews = new HashMap<>();
    private final IdentityHashMap<Catalog.Readable, List<Edge>> edgesOfViews = new IdentityHashMap<>();

    private final Map<String, List<StoreId>> inUseByView = new HashMap<>();
    private final RootFinder rootFinder;
    private final ColumnTracer tracer;
    private final EquatedColumns equated;
    private final Map<String, LiveSide.Layout> layouts = new HashMap<>();
    private final Map<Long, List<List<Long>>> keysByRows = new HashMap<>();
    private final Map<String, LiveRoots> rootsBehindViews = new HashMap<>();
    private final Map<String, List<Label>> labelsBehindViews = new HashMap<>();
    private Set<StoreId> feeding;
    private Set<StoreId> rootsOfLookups;
    private LiveRoots roots;
    private List<Label> labelsInUse;
    private Optional<Lowering> lowered = Optional.empty();

    public LiveState(Catalog catalog, Dataflow dataflow, List<Label> all) {
        this.catalog = catalog;
        this.copies = new StoredCopies(Lifting.lift(dataflow));
        this.circuit = copies.withoutCopies();
        this.tracer = new ColumnTracer(circuit);
        this.equated = new EquatedColumns(circuit, tracer);
        this.rootFinder = new RootFinder(circuit, store -> likeness(store).outline());
        this.storedInUse = storedBehind(_ -> true);
        this.inUse = partsBehind(catalog.relations().values());
        for (Label label : all) {
            if (copies.has(label.store())) {
                labelsOfCopies.put(label.store(), label);
                continue;
            }
            labels.put(label.store(), label);
            byIdentity.computeIfAbsent(label.id(), _ -> new ArrayList<>()).add(label);
            label.grouped()
                    .ifPresent(rows -> byGroupedRows
                            .computeIfAbsent(rows, _ -> new ArrayList<>())
                            .add(label));
            label.indexed()
                    .ifPresent(rows -> indexesByOutline
                            .computeIfAbsent(rows.likeness().outline(), _ -> new ArrayList<>())
                            .add(label));
            Store.Derived store = store(label);
            label.indexed()
                    .ifPresent(rows -> keysByRows
                            .computeIfAbsent(rows.joined().outline(), _ -> new ArrayList<>())
                            .add(store.keyColumns().stream()
                                    .map(label::outlineOf)
                                    .toList()));
            if (inUse.contains(Part.first(store))) {
                inUseByView
                        .computeIfAbsent(label.view(), _ -> new ArrayList<>())
                        .add(store.id());
            }
            if (store instanceof Store.Ranking) {
                rankingOutlines.add(label.id().outline());
            }
            circuit.edgesInto(Part.first(store)).stream()
                    .map(edge -> edge.input().storesOfRows())
                    .distinct()
                    .forEach(input -> byInput.computeIfAbsent(input, _ -> new ArrayList<>())
                            .add(store));
        }
    }

    /** Does at once what most plans would ask for, and lowers the live stores, so that a plan need lower only those that it changes. */
    public LiveState prepared() {
        lowered = Optional.of(Lowering.of(copies.stored()));
        roots();
        equated.prepare();
        labelsInUse();
        return this;
    }

    Optional<Lowering> lowered() {
        return lowered;
    }

    @Override
    public Optional<GroupKey> keyOf(Atom.Group group) {
        return holding(group.id()).stream().findFirst().map(label -> {
            Comparator<Term> asStored =
                    Comparator.comparingInt(key -> label.find(key.id()).orElseThrow());
            return new GroupKey(
                    group.keys().stream().sorted(asStored).toList(),
                    store(label).partitionWidth());
        });
    }

    @Override
    public List<LiveGroups> groupsOf(Rows rows) {
        return grouping(rows).stream().map(LiveState::asGroups).toList();
    }

    @Override
    public List<LiveGroups> groupsServing(String view) {
        return groupsBehind(view).stream().map(LiveState::asGroups).toList();
    }

    private static LiveGroups asGroups(Label label) {
        return new LiveGroups(
                label.id(), label.columns().stream().map(Label.Column::id).toList());
    }

    @Override
    public List<LiveIndex> indexesLike(IndexedRows rows) {
        return indexesByOutline.getOrDefault(rows.likeness().outline(), List.of()).stream()
                .map(label -> new LiveIndex(
                        label.store(),
                        label.indexed().orElseThrow(),
                        label.columns().stream().map(Label.Column::id).toList()))
                .toList();
    }

    @Override
    public Set<LiveJoin> joinsBehind(String view) {
        return joinsBehindViews.computeIfAbsent(
                view,
                _ -> sumsBehind(view)
                        .flatMap(List::stream)
                        .map(Edge::input)
                        .filter(Input.Join.class::isInstance)
                        .map(Input.Join.class::cast)
                        .map(join -> new LiveJoin(likeness(join.left()), likeness(join.right())))
                        .collect(Collectors.toSet()));
    }

    /** No other join reads an index whose key is longer than its own. */
    @Override
    public boolean seeksBehind(String view) {
        return sumsBehind(view)
                .flatMap(List::stream)
                .anyMatch(edge -> edge.input() instanceof Input.Join join
                        && circuit().store(join.left()) instanceof Store.Index index
                        && index.keyWidth() > join.keyWidth());
    }

    @Override
    public LiveRoots rootsBehind(String view) {
        return rootsBehindViews.computeIfAbsent(view, _ -> rootFinder.in(sumsBehind(view)));
    }

    @Override
    public LiveRoots roots() {
        if (roots == null) {
            roots = rootFinder.in(sums(catalog.relations().values(), inUse));
        }
        return roots;
    }

    private Stream<List<Edge>> sumsBehind(String view) {
        return sums(Stream.ofNullable(catalog.relations().get(view)).toList(), partsBehind(view));
    }

    /** The edges of each. */
    private Stream<List<Edge>> sums(Collection<Catalog.Readable> readables, Collection<Part> parts) {
        return Stream.concat(
                readables.stream().map(this::edgesOf), parts.stream().map(circuit::edgesInto));
    }

    @Override
    public LiveSide.Layout layoutOf(String view) {
        Catalog.Readable readable = catalog.relations().get(view);
        return readable == null
                ? LiveSide.Layout.NONE
                : layouts.computeIfAbsent(
                        view,
                        _ -> new LayoutFinder(circuit, labels, tracer, view)
                                .behind(edgesOf(readable), inUseByView.getOrDefault(view, List.of())));
    }

    @Override
    public List<List<Long>> keysOfIndexes(long rows) {
        return keysByRows.getOrDefault(rows, List.of());
    }

    @Override
    public Optional<String> ownerOf(Identity store) {
        return holding(store).stream().findFirst().map(Label::view);
    }

    @Override
    public double similarity(Provenance one, Provenance other) {
        return equated.similarity(one, other);
    }

    @Override
    public boolean hasIndexes() {
        return !indexesByOutline.isEmpty();
    }

    @Override
    public boolean hasRankingLike(Identity ranking) {
        return rankingOutlines.contains(ranking.outline());
    }

    @Override
    public boolean holds(Identity rows) {
        return byIdentity.containsKey(rows);
    }

    @Override
    public boolean hasDemand(ForeignKey key) {
        return !copies.demandsOf(key).isEmpty();
    }

    @Override
    public boolean isMovedTo(ForeignKey key) {
        if (rootsOfLookups == null) {
            rootsOfLookups = sums(catalog.relations().values(), inUse)
                    .flatMap(List::stream)
                    .flatMap(edge ->
                            edge.input() instanceof Input.Lookups lookups ? Stream.of(lookups.rows()) : Stream.empty())
                    .collect(Collectors.toSet());
        }
        return fedBy(List.of(key.host())).stream()
                .filter(store -> store instanceof Store.Index && rootsOfLookups.contains(store.id()))
                .anyMatch(index -> key.equals(new ForeignKey(
                        key.host(),
                        circuit.edgesInto(Part.first(index))
                                .getFirst()
                                .columns()
                                .subList(0, index.keyColumns().size()))));
    }

    public List<Label> labelsInUse() {
        if (labelsInUse == null) {
            labelsInUse = labels.values().stream()
                    .flatMap(label -> label.within(inUse, store(label)).stream())
                    .toList();
        }
        return labelsInUse;
    }

    /** With the tables, and each after those that it reads. */
    Set<String> viewNames() {
        return catalog.relations().keySet();
    }

    Set<StoreId> checksOf(String view) {
        return Set.copyOf(catalog.relations().get(view).checks());
    }

    /** How the live view of that name is read. */
    public List<Edge> edgesOf(String view) {
        return edgesOf(catalog.relations().get(view));
    }

    /** How each live table and view is read. */
    Stream<List<Edge>> readers() {
        return catalog.relations().values().stream().map(this::edgesOf);
    }

    private List<Edge> edgesOf(Catalog.Readable readable) {
        return edgesOfViews.computeIfAbsent(readable, _ -> copies.withoutCopies(readable.flows()));
    }

    StoredCopies copies() {
        return copies;
    }

    Optional<Label> labelOfCopy(StoreId store) {
        return Optional.ofNullable(labelsOfCopies.get(store));
    }

    /** The stores that a read of the live view of that name looks at, if there is one. */
    Set<StoreId> readBy(String view) {
        return Stream.ofNullable(catalog.relations().get(view))
                .flatMap(Catalog.Readable::stores)
                .collect(Collectors.toSet());
    }

    /** As {@link #inUse}, with the copies, and all that they are fed from. */
    Set<Part> storedInUse() {
        return storedInUse;
    }

    Set<Part> storedBehind(Predicate<String> views) {
        var roots = new HashSet<Part>();
        catalog.relations().forEach((view, readable) -> {
            if (views.test(view)) {
                roots.addAll(Pruning.readBy(readable, copies.stored()));
            }
        });
        return copies.stored().upstreamOf(roots);
    }

    Set<Part> inUse() {
        return inUse;
    }

    Circuit circuit() {
        return circuit;
    }

    public Map<StoreId, Label> labels() {
        return labels;
    }

    Store.Derived store(Label label) {
        return (Store.Derived) circuit.store(label.store());
    }

    /** The newest first. */
    List<Label> holding(Identity id) {
        return byIdentity.getOrDefault(id, List.of()).stream()
                .sorted(Comparator.comparingInt(label -> -label.store().number()))
                .toList();
    }

    /** The stores that have the design's rows, though perhaps not its columns. Those with its very lookups come first. */
    List<Label> holdingRowsOf(RowDesign design) {
        Stream<Label> withOtherLookups = design.indexed().stream()
                .flatMap(rows -> indexesByOutline.getOrDefault(rows.likeness().outline(), List.of()).stream())
                .filter(label -> label.indexed().equals(design.indexed()))
                .sorted(Comparator.comparingInt(label -> -label.store().number()));
        return Stream.concat(holding(design.id()).stream(), withOtherLookups)
                .distinct()
                .toList();
    }

    List<Label> grouping(Rows rows) {
        return byGroupedRows.getOrDefault(Label.grouped(rows), List.of());
    }

    List<Store.Derived> fedBy(List<StoreId> input) {
        return byInput.getOrDefault(input, List.of());
    }

    @Override
    public boolean serves(StoreId store, String view) {
        return behindViews.computeIfAbsent(view, this::storesBehind).contains(store);
    }

    /** The derived stores that the live view of that name depends on, if there is one. */
    List<Label> labelsBehind(String view) {
        return labelsBehindViews.computeIfAbsent(
                view,
                _ -> behindViews.computeIfAbsent(view, this::storesBehind).stream()
                        .sorted(Comparator.comparingInt(StoreId::number))
                        .flatMap(store -> Stream.ofNullable(labels.get(store)))
                        .toList());
    }

    List<Label> groupsBehind(String view) {
        return labelsBehind(view).stream()
                .filter(label -> store(label) instanceof Store.Groups)
                .toList();
    }

    Optional<StoreId> clock() {
        return Optional.ofNullable(catalog.tables().get(ClockTables.TICKS))
                .map(ticks -> ticks.store().id());
    }

    boolean hasView(String view) {
        return catalog.relations().containsKey(view);
    }

    /** Whether another store that is in use is fed from this one. A check does not count, as it is nearly always empty. */
    boolean feedsAnother(StoreId store) {
        if (feeding == null) {
            feeding = inUse.stream()
                    .filter(part -> !(circuit.store(part.store()) instanceof Store.Check))
                    .flatMap(part -> circuit.edgesInto(part).stream())
                    .flatMap(edge -> edge.input().stores().stream())
                    .collect(Collectors.toSet());
        }
        return feeding.contains(store);
    }

    private Likeness likeness(StoreId store) {
        Label label = labels.get(store);
        return label == null
                ? Likeness.of(new Atom.Table(store, List.of()).id())
                : label.indexed().map(IndexedRows::likeness).orElseGet(() -> Likeness.of(label.id()));
    }

    private Set<StoreId> storesBehind(String view) {
        return partsBehind(view).stream().map(Part::store).collect(Collectors.toSet());
    }

    private List<Part> partsBehind(String view) {
        return partsBehindViews.computeIfAbsent(
                view,
                _ -> List.copyOf(partsBehind(
                        Stream.ofNullable(catalog.relations().get(view)).toList())));
    }

    private Set<Part> partsBehind(Collection<Catalog.Readable> readables) {
        var roots = new HashSet<Part>();
        for (Catalog.Readable readable : readables) {
            roots.addAll(circuit.readBy(edgesOf(readable)));
            readable.checks().forEach(check -> roots.add(Part.whole(check)));
        }
        return circuit.upstreamOf(roots);
    }
}
