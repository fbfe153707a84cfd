package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Copy;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Lifting;
import dev.shunt.planner.wiring.Lowering;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.RankLimits;
import dev.shunt.planner.wiring.StoredCopies;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.planner.wiring.UnmatchedTotals;
import dev.shunt.planner.wiring.UsedCalls;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The dataflows during and after a change.
 *
 * <p>A part is built only if something would need it even with every live part fed as it is now. After that, a live
 * part takes the edges of its new definition wherever those need nothing more, or only the copies that let it leave a store
 * which is being replaced. So a rewording builds nothing, and state
 * that an earlier change left behind goes as soon as nothing has to read it. A part that the change does not concern takes
 * them only if that frees something, or plans that have nothing to do with each other would overlap in it.
 */
public final class Transition {
    private final ReuseState reuse;
    /** What the new version needs. */
    private final Set<Part> used;
    /** That, and what is retained of the old. */
    private final Set<Part> kept;

    private final boolean retainsCalls;
    private final List<BuildStep> steps;
    private final Lowering after;
    /** After the swap, without copies. */
    private final Circuit next;

    private final Map<String, List<Edge>> readers;
    private final Map<String, List<Edge>> routedReaders = new HashMap<>();
    private final Map<String, List<Flow>> flows = new HashMap<>();

    /** For each copy, demand and referrers, the first view that needs it. */
    private final Map<StoreId, String> viewsOfCopies = new HashMap<>();

    private final Set<String> edited;
    private final Dataflow during;

    /** Null until it is asked for. */
    private StoredCopies lifted;

    /** {@code readers} has each table and view after those that it reads. */
    Transition(
            ReuseState reuse,
            Map<String, List<Edge>> readers,
            Collection<StoreId> checks,
            Set<String> edited,
            Set<String> refreshed,
            boolean retain,
            int featureLevel) {
        this.reuse = reuse;
        this.readers = readers;
        this.edited = edited;
        LiveState live = reuse.live();
        Set<Part> roots = rootsOf(readers, checks, reuse.circuit());
        Set<Part> needed = reuse.circuit().upstreamOf(roots);
        Circuit rewired = reconnected(needed, Set.of());
        Set<Part> spared = rewiredInVain(rewired, roots, edited);
        next = spared.isEmpty() ? rewired : reconnected(needed, spared);

        Set<StoreId> distrusted = neededOnlyBy(refreshed);
        var replaced = new HashSet<Copy.Family>();
        CopyPlacer copies;
        RoutedCircuit routed;
        Set<Part> reached;
        int known;
        do {
            known = replaced.size();
            copies = new CopyPlacer(reuse, distrusted, replaced, featureLevel);
            routed = new RoutedCircuit(next, live, copies, false);
            for (Map.Entry<String, List<Edge>> view : readers.entrySet()) {
                Set<StoreId> accustomed = refreshed.contains(view.getKey()) ? Set.of() : live.readBy(view.getKey());
                routedReaders.put(view.getKey(), routed.read(view.getValue(), accustomed));
            }
            reached = routed.upstreamOf(rootsOf(routedReaders, checks, routed.circuit()));
        } while (replaced.size() > known);
        copies.close();
        used = reached;
        kept = new HashSet<>(used);
        kept.addAll(routed.upstreamOf(retain ? live.storedInUse() : Set.of()));
        Circuit stored = routed.circuit();
        putUsedFirst(stored);
        var limits = new RankLimits();
        readers.values().forEach(limits::admit);
        kept.forEach(part -> limits.admit(stored.edgesInto(part)));
        limits.applyTo(stored);
        UsedCalls calls = UsedCalls.by(readers.values(), kept, stored);
        if (retain) {
            live.readers().forEach(calls::admit);
        }
        retainsCalls = !UsedCalls.by(readers.values(), used, stored).includes(calls);
        calls.dropTheRest();
        after = new Lowering(stored, kept, reuse::nextNumber, 0, live.lowered());

        Circuit plain = reuse.circuit().copy();
        reuse.steps().forEach((part, step) -> plain.connect(part, step.during()));
        var meanwhile = new RoutedCircuit(plain, live, copies, true);
        for (Part part : kept) {
            copies.store(part.store()).ifPresent(meanwhile.circuit()::put);
        }
        var wanted = new HashSet<>(kept);
        live.copies().stored().stores().forEach(store -> wanted.addAll(Part.of(store)));
        Set<Part> running = withNarrower(wanted, meanwhile);
        steps = withCopies(
                reuse.steps().values().stream()
                        .filter(step -> running.contains(step.part()))
                        .toList(),
                stored,
                meanwhile.circuit());
        makeForksWait(meanwhile.circuit());
        live.circuit().stores().forEach(limits::admit);
        steps.forEach(step -> limits.admit(step.during()));
        limits.applyTo(meanwhile.circuit());
        during = new Lowering(
                        UnmatchedTotals.bySubtraction(meanwhile.circuit(), running),
                        running,
                        reuse::nextNumber,
                        featureLevel,
                        live.lowered().or(() -> Optional.of(after)))
                .dataflow();
    }

    static Set<Part> rootsOf(Map<String, List<Edge>> readers, Collection<StoreId> checks, Circuit circuit) {
        Set<Part> roots =
                circuit.readBy(readers.values().stream().flatMap(List::stream).toList());
        checks.forEach(check -> roots.add(Part.whole(check)));
        return roots;
    }

    /** The parts that must be kept fresh for these, with the forks that are made only to gain columns. */
    private static Set<Part> withNarrower(Set<Part> parts, RoutedCircuit circuit) {
        Set<Part> running = circuit.upstreamOf(parts);
        var all = new HashSet<>(running);
        for (Part part : running) {
            if (circuit.circuit().store(part.store()) instanceof Store.Derived store) {
                store.widenedFrom().map(Part::whole).ifPresent(all::add);
            }
        }
        return all.size() == running.size() ? running : withNarrower(all, circuit);
    }

    private Set<StoreId> neededOnlyBy(Set<String> views) {
        if (views.isEmpty()) {
            return Set.of();
        }
        Set<StoreId> stores = reuse.live().copies().stored().stores().stream()
                .map(Store::id)
                .collect(Collectors.toCollection(HashSet::new));
        reuse.live().storedBehind(view -> !views.contains(view)).forEach(part -> stores.remove(part.store()));
        return stores;
    }

    /** Puts each copy, demand and referrers down to the first view that needs it, and adds a step for each that is not live. */
    private List<BuildStep> withCopies(List<BuildStep> own, Circuit stored, Circuit meanwhile) {
        var edges = new HashMap<String, List<Edge>>();
        routedReaders.forEach((view, read) -> edges.put(view, new ArrayList<>(read)));
        own.forEach(step -> edges.get(step.view()).addAll(meanwhile.edgesInto(step.part())));
        String last =
                List.copyOf(readers.keySet()).reversed().stream().findFirst().orElse("");
        for (Part part : used) {
            if (next.has(part) && reuse.labels().containsKey(part.store())) {
                String view = reuse.steps().containsKey(part)
                        ? reuse.steps().get(part).view()
                        : reuse.labels().get(part.store()).view();
                edges.getOrDefault(view, edges.get(last)).addAll(stored.edgesInto(part));
            }
        }
        var all = new ArrayList<>(own);
        BuildStep.Method ofForks = own.stream().anyMatch(step -> step.method().forks())
                ? BuildStep.Method.PATCH
                : BuildStep.Method.KEEP_COPY;
        // A copy that replaces another has readers that did not ask for it.
        for (String view : readers.keySet().stream()
                .sorted(Comparator.comparing(view -> reuse.live().hasView(view) && !edited.contains(view)))
                .toList()) {
            var open = new ArrayDeque<>(edges.get(view));
            while (!open.isEmpty()) {
                for (StoreId id : open.remove().input().stores()) {
                    if (!next.has(id) && viewsOfCopies.putIfAbsent(id, view) == null) {
                        var store = (Store.Derived) meanwhile.store(id);
                        Part part = Part.first(store);
                        open.addAll(meanwhile.edgesInto(part));
                        open.addAll(kept.contains(part) ? stored.edgesInto(part) : List.of());
                        if (!reuse.live().copies().has(id)) {
                            all.add(new BuildStep(
                                    part,
                                    store.forkOf().isPresent() ? ofForks : BuildStep.Method.COPY,
                                    view,
                                    meanwhile.edgesInto(part)));
                        }
                    }
                }
            }
        }
        return all;
    }

    /** The circuit after the swap, when forks stand alone. {@code needed} is what must exist whatever is rewired. */
    private Circuit reconnected(Set<Part> needed, Set<Part> spared) {
        Circuit live = reuse.live().circuit();
        Circuit next = reuse.circuit().copy();
        reuse.rewirings().forEach((part, edges) -> {
            boolean available = next.readBy(edges).stream().allMatch(read -> live.has(read) || needed.contains(read));
            available = available
                    && (edges.equals(live.edgesInto(part))
                            || leavesForSuccessor(live.edgesInto(part), edges)
                            || edges.stream().allMatch(edge -> CopyPlacer.needsNothingNew(edge, id -> id, reuse)));
            boolean sameInputs = inputs(edges).equals(inputs(live.edgesInto(part)));
            if (available && !spared.contains(part) && (sameInputs || !next.dependsOn(edges, part.store()))) {
                next.connect(part, edges);
            }
        });
        for (Store store : reuse.circuit().stores()) {
            if (store instanceof Store.Derived derived
                    && derived.forkOf().or(derived::widenedFrom).isPresent()) {
                next.put(Stores.like(Stores.withoutNarrower(derived), store.id(), List.of(), Optional.empty()));
            }
        }
        return next;
    }

    /**
     * Whether the new edges read a store that this change makes anyway, and the old ones a store that no definition asks for any
     * more. Moving is then worth new copies: otherwise both stores would stay, each with its own, and no later edit could pair
     * the old edges with its new ones.
     */
    private boolean leavesForSuccessor(List<Edge> before, List<Edge> after) {
        Circuit live = reuse.live().circuit();
        return inputs(after).stream().flatMap(List::stream).anyMatch(store -> !live.has(store))
                && inputs(before).stream()
                        .flatMap(List::stream)
                        .anyMatch(store -> live.store(store) instanceof Store.Derived && !reuse.isClaimed(store));
    }

    /** The parts that serve no edited view, and whose live edges read only what stays as it is anyway. */
    private Set<Part> rewiredInVain(Circuit rewired, Set<Part> roots, Set<String> edited) {
        Circuit live = reuse.live().circuit();
        Set<Part> staying = rewired.upstreamOf(roots);
        return reuse.rewirings().keySet().stream()
                .filter(part -> !rewired.edgesInto(part).equals(live.edgesInto(part)))
                .filter(part -> edited.stream().noneMatch(view -> reuse.live().serves(part.store(), view)))
                .filter(part -> live.readBy(live.edgesInto(part)).stream()
                        .allMatch(read -> staying.contains(read)
                                && rewired.store(read.store()).equals(live.store(read.store()))))
                .collect(Collectors.toSet());
    }

    /** Retained accumulators come last, so that freeing them moves no column that the catalog reads. */
    private void putUsedFirst(Circuit next) {
        for (Store store : List.copyOf(next.stores())) {
            if (store instanceof Store.Groups groups) {
                Comparator<Accumulator> order =
                        Comparator.comparing(each -> !used.contains(new Part(store.id(), each.id())));
                next.put(Stores.withAccumulators(
                        groups, groups.accumulators().stream().sorted(order).toList()));
            }
        }
    }

    /**
     * After the swap nothing says what a fork came from, so a checkpoint must hold it first. The swap waits for one
     * only if there is a fill, so where there is none, a fork is given one of no rows.
     */
    private void makeForksWait(Circuit meanwhile) {
        if (steps.stream().flatMap(step -> step.during().stream()).anyMatch(Edge::fill)) {
            return;
        }
        steps.stream().filter(step -> step.method().forks()).findFirst().ifPresent(fork -> {
            List<Expression> nulls = fork.during().getFirst().columns().stream()
                    .<Expression>map(column -> new Expression.Constant(null, column.type()))
                    .toList();
            var edges = new ArrayList<>(meanwhile.edgesInto(fork.part()));
            edges.add(new Edge(new Input.Unit(), Expression.FALSE, nulls, Expression.ONE, true));
            meanwhile.connect(fork.part(), edges);
        });
    }

    /** Whether the store is live, or a fork of a live one. Copies, demand and referrers do not count. */
    public boolean startsWithRows(StoreId store) {
        return reuse.startsWithRows(store);
    }

    private static List<List<StoreId>> inputs(List<Edge> edges) {
        return edges.stream().map(edge -> edge.input().stores()).toList();
    }

    public Dataflow during() {
        return during;
    }

    public Dataflow after() {
        return after.dataflow();
    }

    /** How a table or view is read after the swap. */
    public List<Flow> flows(String name) {
        return flows.computeIfAbsent(
                name, _ -> routedReaders.get(name).stream().map(after::flow).toList());
    }

    public List<BuildStep> steps() {
        return steps;
    }

    /** Whether a live view is computed after the swap from the same state, in the same way. */
    public boolean readsAlike(String view) {
        List<Edge> before = reuse.live().edgesOf(view);
        if (before.size() != readers.get(view).size()) {
            return false;
        }
        if (lifted == null) {
            lifted = new StoredCopies(Lifting.lift(after.dataflow()));
        }
        return before.equals(lifted.withoutCopies(flows(view)));
    }

    /** Whether a live view still reads each store that its rows came from, or a fork of it, if only through new indexes. */
    public boolean stillReads(String view) {
        var read = new HashSet<StoreId>();
        readers.get(view).forEach(edge -> edge.input().stores().forEach(store -> addSources(store, read)));
        return reuse.live().edgesOf(view).stream()
                .allMatch(edge -> edge.input().stores().stream()
                        .allMatch(store -> read.contains(store)
                                || (next.store(store) instanceof Store.Table
                                        && !edge.input().storesOfRows().contains(store))));
    }

    private void addSources(StoreId store, Set<StoreId> found) {
        if (found.add(reuse.original(store)) && !startsWithRows(store) && next.store(store) instanceof Store.Index) {
            next.edgesInto(Part.whole(store))
                    .forEach(edge -> edge.input().stores().forEach(input -> addSources(input, found)));
        }
    }

    /** The view that a derived store, of either version, is kept for. */
    public Optional<String> viewOf(StoreId store) {
        return Optional.ofNullable(
                        reuse.live().labels().getOrDefault(store, reuse.labels().get(store)))
                .map(Label::view);
    }

    /** Why the stores of these steps could be neither patched nor rolled up. Groups and rankings say more about an edit than indexes do. */
    public List<String> premisesLackedBy(List<BuildStep> own) {
        List<Store> stores = own.stream()
                .filter(step -> step.method() != BuildStep.Method.PATCH
                        && reuse.circuit().has(step.part().store()))
                .map(step -> reuse.circuit().store(step.part().store()))
                .filter(store -> !(store instanceof Store.Check)
                        && !reuse.lackingFor(store.id()).isEmpty())
                .toList();
        return stores.stream()
                .filter(store -> !(store instanceof Store.Index))
                .findFirst()
                .or(() -> stores.stream().findFirst())
                .map(store -> reuse.lackingFor(store.id()).stream().limit(2).toList())
                .orElse(List.of());
    }

    /**
     * The groups that are computed into a fork, though none of their readers could be patched. A fork is written row by
     * row, so building them would cost less.
     */
    public Set<Identity> recomputedInVain() {
        Set<StoreId> readByPatches = steps.stream()
                .filter(step -> step.method() == BuildStep.Method.PATCH)
                .flatMap(step -> step.during().stream())
                .filter(edge -> !edge.fill())
                .flatMap(edge -> edge.input().stores().stream())
                .collect(Collectors.toSet());
        return steps.stream()
                .filter(step -> step.method() == BuildStep.Method.RECOMPUTE)
                .map(step -> step.part().store())
                .filter(store -> !readByPatches.contains(store))
                .map(store -> reuse.labels().get(store).id())
                .collect(Collectors.toSet());
    }

    public boolean retainsAny() {
        return kept.size() > used.size() || retainsCalls;
    }

    /** The views for which the live version keeps a store that the new one does not need. */
    public Set<String> viewsLosingState() {
        return reuse.live().labelsInUse().stream()
                .filter(label -> !used.contains(Part.first(reuse.live().store(label))))
                .map(Label::view)
                .collect(Collectors.toSet());
    }

    /** Those of them for which some such store has no fork either. */
    public Set<String> viewsLosingStateOutright() {
        Set<StoreId> forked = steps.stream()
                .map(step -> step.part().store())
                .filter(next::has)
                .map(reuse::original)
                .collect(Collectors.toSet());
        return reuse.live().labelsInUse().stream()
                .filter(label ->
                        !used.contains(Part.first(reuse.live().store(label))) && !forked.contains(label.store()))
                .filter(label -> !(reuse.live().store(label) instanceof Store.Check))
                .map(Label::view)
                .collect(Collectors.toSet());
    }

    /** The labels of the stores that remain after the swap. */
    public List<Label> labels() {
        return after().stores().stream()
                .filter(Store.Derived.class::isInstance)
                .flatMap(store -> labelOf(store.id()).within(kept, store).stream())
                .toList();
    }

    /** That of a copy, demand or referrers says only whose it is. */
    private Label labelOf(StoreId store) {
        if (next.has(store)) {
            return reuse.labels().get(store);
        }
        return reuse.live()
                .labelOfCopy(store)
                .filter(label -> !edited.contains(label.view()) || !viewsOfCopies.containsKey(store))
                .orElseGet(() -> new Label(
                        store,
                        Identity.of("copy"),
                        viewsOfCopies.getOrDefault(store, ""),
                        Optional.empty(),
                        Optional.empty(),
                        List.of()));
    }
}
