package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Lifting;
import dev.shunt.planner.wiring.Lowering;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.RankLimits;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The dataflows during and after a change.
 *
 * <p>A part is built only if something would need it even with every live part fed as it is now. After that, a live
 * part takes the edges of its new definition wherever those need nothing more. So a rewording builds nothing, and state
 * that an earlier change left behind goes as soon as nothing has to read it. A part that the change does not concern takes
 * them only if that frees something, or plans that have nothing to do with each other would overlap in it.
 */
public final class Transition {
    private final ReuseState reuse;
    /** What the new version needs. */
    private final Set<Part> used;
    /** That, and what is retained of the old. */
    private final Set<Part> kept;

    private final List<BuildStep> steps;
    private final Lowering after;
    private final Circuit lifted;
    private final Dataflow during;

    Transition(ReuseState reuse, List<Edge> readers, Collection<StoreId> checks, Set<String> edited, boolean retain) {
        this.reuse = reuse;
        Set<Part> roots = reuse.circuit().readBy(readers);
        checks.forEach(check -> roots.add(Part.whole(check)));
        var limits = new RankLimits();

        Set<Part> needed = reuse.circuit().upstreamOf(roots);
        Circuit rewired = reconnected(needed, Set.of());
        Set<Part> spared = rewiredInVain(rewired, roots, edited);
        Circuit next = spared.isEmpty() ? rewired : reconnected(needed, spared);
        used = next.upstreamOf(roots);
        roots.addAll(retain ? reuse.live().inUse() : Set.of());
        kept = next.upstreamOf(roots);
        putUsedFirst(next);
        limits.admit(readers);
        kept.forEach(part -> limits.admit(next.edgesInto(part)));
        limits.applyTo(next);
        after = new Lowering(next, kept, reuse::nextNumber);
        lifted = Lifting.lift(after.dataflow());

        Circuit meanwhile = reuse.circuit().copy();
        reuse.steps().forEach((part, step) -> meanwhile.connect(part, step.during()));
        var wanted = new HashSet<>(kept);
        reuse.live().circuit().stores().forEach(store -> wanted.addAll(Part.of(store)));
        Set<Part> running = meanwhile.upstreamOf(wanted);
        steps = reuse.steps().values().stream()
                .filter(step -> running.contains(step.part()))
                .toList();
        makeForksWait(meanwhile);
        reuse.live().circuit().stores().forEach(limits::admit);
        steps.forEach(step -> limits.admit(step.during()));
        limits.applyTo(meanwhile);
        during = new Lowering(meanwhile, running, reuse::nextNumber).dataflow();
    }

    /** The circuit after the swap, when forks stand alone. {@code needed} is what must exist whatever is rewired. */
    private Circuit reconnected(Set<Part> needed, Set<Part> spared) {
        Circuit live = reuse.live().circuit();
        Circuit next = reuse.circuit().copy();
        reuse.rewirings().forEach((part, edges) -> {
            boolean available = next.readBy(edges).stream().allMatch(read -> live.has(read) || needed.contains(read));
            boolean sameInputs = inputs(edges).equals(inputs(live.edgesInto(part)));
            if (available && !spared.contains(part) && (sameInputs || !next.dependsOn(edges, part.store()))) {
                next.connect(part, edges);
            }
        });
        for (Store store : reuse.circuit().stores()) {
            if (store instanceof Store.Derived derived && derived.forkOf().isPresent()) {
                next.put(Stores.like(derived, store.id(), List.of(), Optional.empty()));
            }
        }
        return next;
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
            var edges = new ArrayList<>(fork.during());
            edges.add(new Edge(new Input.Unit(), Expression.FALSE, nulls, Expression.ONE, true));
            meanwhile.connect(fork.part(), edges);
        });
    }

    /** Whether the store is live, or a fork of a live one. */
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

    /** A reader's edge, over the dataflow after the swap. */
    public Flow flow(Edge reader) {
        return after.flow(reader);
    }

    public List<BuildStep> steps() {
        return steps;
    }

    /** Whether flows after the swap give just what the live flows do, from the same state. */
    public boolean readAlike(List<Flow> before, List<Flow> now) {
        return before.size() == now.size()
                && Lifting.lift(before, reuse.live().circuit()).equals(Lifting.lift(now, lifted));
    }

    /** Whether the readers still read each of these live stores, or a fork of it, if only through new indexes. */
    public boolean stillReads(List<Flow> readers, List<StoreId> stores) {
        var read = new HashSet<StoreId>();
        readers.forEach(flow -> Lifting.storesOf(flow).forEach(store -> addSources(store, read)));
        return read.containsAll(stores);
    }

    private void addSources(StoreId store, Set<StoreId> found) {
        if (found.add(reuse.original(store)) && !startsWithRows(store) && lifted.store(store) instanceof Store.Index) {
            lifted.edgesInto(Part.whole(store))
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
                .filter(step -> step.method() != BuildStep.Method.PATCH)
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
        return kept.size() > used.size();
    }

    /** The views for which the live version keeps a store that the new one does not need. */
    public Set<String> viewsLosingState() {
        return reuse.live().labelsInUse().stream()
                .filter(label -> !used.contains(Part.first(reuse.live().store(label))))
                .map(Label::view)
                .collect(Collectors.toSet());
    }

    /** The labels of the stores that remain after the swap. */
    public List<Label> labels() {
        return after().stores().stream()
                .filter(Store.Derived.class::isInstance)
                .flatMap(store -> reuse.labels().get(store.id()).within(kept, store).stream())
                .toList();
    }
}
