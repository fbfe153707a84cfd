package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.layout.Cell;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.layout.Pairing;
import dev.shunt.planner.reuse.BuildStep.Method;
import dev.shunt.planner.reuse.WantedGroups.Match;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Puts one store of groups together, an accumulator at a time, once a rule has decided where it starts from.
 *
 * <p>Safety of adding an accumulator in place: it has its own edges and its own fill, it does not decide which groups
 * exist, and nothing live reads it. So the live version sees no difference, and cancelling only drops it.
 */
final class GroupAssembly {
    private final WantedGroups wanted;
    private final ReuseState reuse;
    private final GroupDesign design;
    private final List<GroupDesign.Column> columns;
    /** For each column. */
    private final List<List<Edge>> edges;

    private final int keyWidth;
    private final Accumulator[] placed;
    private final List<Label.Column> contents = new ArrayList<>();

    GroupAssembly(WantedGroups wanted) {
        this.wanted = wanted;
        this.reuse = wanted.reuse();
        this.design = wanted.design();
        this.columns = design.columns();
        this.edges = wanted.edges();
        this.keyWidth = design.shape().keyWidth();
        this.placed = new Accumulator[columns.size()];
        design.key().terms().forEach(key -> contents.add(new Label.Column(contents.size(), key.id())));
    }

    PlacedStore keep(Label label) {
        var store = (Store.Groups) reuse.live().store(label);
        contents.clear();
        contents.addAll(label.columns());
        for (int i = 0; i < columns.size(); i++) {
            Cell cell = columns.get(i).cell();
            OptionalInt sameState = label.find(cell.stateId());
            // An extreme that is fed from the rows themselves can stay so, though finer groups could now feed it.
            OptionalInt column = sameState.isPresent() ? sameState : label.find(cell.id());
            if (column.isPresent()) {
                placed[i] = cell.accumulator(column.getAsInt() - keyWidth);
            }
            if (sameState.isPresent()) {
                reuse.keep(new Part(store.id(), placed[i].id()), edges.get(i));
            }
        }
        return extend(store);
    }

    PlacedStore extend(Store.Groups store) {
        var accumulators = new ArrayList<>(store.accumulators());
        for (int i = 0; i < columns.size(); i++) {
            if (placed[i] != null) {
                continue;
            }
            Optional<Match> same =
                    nearest(store, i).filter(match -> match.patch().isEmpty());
            if (same.isPresent()) {
                place(i, same.get().accumulator());
                reuse.keep(new Part(store.id(), placed[i].id()), edges.get(i));
            } else {
                add(store.id(), i, Method.EXTEND, true);
                accumulators.add(placed[i]);
            }
        }
        return finish(Stores.withAccumulators(store, accumulators));
    }

    /** An accumulator is patched if one has its formula. Any other takes the place of one that goes, so that its readers can be patched. */
    PlacedStore fork(Store.Groups original) {
        var id = new StoreId(reuse.nextNumber());
        for (int i = 0; i < columns.size(); i++) {
            int column = i;
            nearest(original, i)
                    .ifPresent(match -> inherit(
                            id,
                            column,
                            match.accumulator(),
                            Method.PATCH,
                            match.patch().edges()));
        }
        List<Accumulator> old = original.accumulators();
        boolean mayRecompute = reuse.mayRecompute(design, original);
        List<Integer> places = Pairing.of(columns.size(), old.size(), (column, place) -> {
                    if (!mayRecompute || placed[column] != null || isPlaced(old.get(place))) {
                        return -1;
                    }
                    if (column == 0 || place == 0) {
                        return column.equals(place) ? 1 : -1;
                    }
                    double similarity = wanted.similarity(original, old.get(place), column);
                    return similarity > 0 ? similarity : -1;
                })
                .places();
        for (int i = 0; i < columns.size(); i++) {
            if (places.get(i) != Pairing.NONE) {
                replace(id, i, original, old.get(places.get(i)));
            } else if (placed[i] == null) {
                add(id, i, Method.EXTEND, true);
            }
        }
        return finish(new Store.Groups(
                id, keyWidth, original.partitionWidth(), List.of(placed), List.of(), Optional.of(original.id())));
    }

    private void replace(StoreId fork, int i, Store.Groups original, Accumulator old) {
        wanted.matchWithOtherValues(original, old, i)
                .toOptional()
                .ifPresentOrElse(
                        match -> inherit(
                                fork, i, old, Method.PATCH, match.patch().edges()),
                        () -> inherit(
                                fork, i, old, Method.RECOMPUTE, Recomputation.of(original, old, edges.get(i), reuse)));
    }

    private void inherit(StoreId fork, int i, Accumulator old, Method method, List<Edge> during) {
        place(i, old);
        reuse.add(new BuildStep(new Part(fork, old.id()), method, design.view(), during), edges.get(i));
    }

    PlacedStore create(boolean mayRollUp) {
        var id = new StoreId(reuse.nextNumber());
        Method otherwise = methodOfCreating();
        for (int i = 0; i < columns.size(); i++) {
            if (!(mayRollUp && addPatchedRollUp(id, i))) {
                add(id, i, otherwise, mayRollUp);
            }
            if (reuse.steps().get(new Part(id, placed[0].id())).method() != Method.BUILD && !design.hasFirstStage()) {
                otherwise = Method.EXTEND;
            }
        }
        return finish(new Store.Groups(
                id, keyWidth, design.shape().partitionWidth(), List.of(placed), List.of(), Optional.empty()));
    }

    /** Two stages are described as one store would be. */
    private Method methodOfCreating() {
        if (design.secondStage().filter(reuse.live()::holds).isPresent()) {
            return Method.EXTEND;
        }
        if (design.hasFirstStage()) {
            StoreId first = edges.getFirst().getFirst().input().stores().getFirst();
            BuildStep step = reuse.steps().get(Part.first(reuse.circuit().store(first)));
            return step != null && step.method() == Method.BUILD ? Method.BUILD : Method.ROLL_UP;
        }
        return design.standsForIndex() ? Method.INDEX : Method.BUILD;
    }

    /** False if it cannot be done, or if a plain roll-up will do. */
    private boolean addPatchedRollUp(StoreId store, int i) {
        Optional<List<Edge>> during = RollUp.patched(design, columns.get(i).cell(), edges.get(i), reuse)
                .filter(_ ->
                        reuse.mayUse(Shortcut.ROLL_UP) && wanted.rolledUp(i).isEmpty());
        if (during.isPresent()) {
            place(i, columns.get(i).cell().accumulator(reuse.nextNumber()));
            var part = new Part(store, placed[i].id());
            reuse.add(new BuildStep(part, Method.PATCHED_ROLL_UP, design.view(), during.get()), edges.get(i));
        }
        return during.isPresent();
    }

    /** The live accumulator that is least work to turn into this column. */
    private Optional<Match> nearest(Store.Groups store, int column) {
        return unplaced(store, column)
                .flatMap(accumulator -> wanted.match(store, accumulator, column).toOptional().stream())
                .min(Match.NEAREST_FIRST);
    }

    /** The accumulators that the column could still take. The first has its own meaning, and stays first. */
    private Stream<Accumulator> unplaced(Store.Groups store, int column) {
        return store.accumulators().stream()
                .limit(column == 0 ? 1 : Long.MAX_VALUE)
                .filter(accumulator -> !isPlaced(accumulator)
                        && (column == 0
                                || !accumulator.equals(store.accumulators().getFirst())));
    }

    private boolean isPlaced(Accumulator accumulator) {
        return Arrays.asList(placed).contains(accumulator);
    }

    private void add(StoreId store, int i, Method method, boolean mayRollUp) {
        GroupDesign.Column column = columns.get(i);
        place(i, column.cell().accumulator(reuse.nextNumber()));
        Optional<List<Edge>> rolledUp =
                mayRollUp ? wanted.rolledUp(i).filter(finer -> !reuse.comesAfter(finer, store)) : Optional.empty();
        List<Edge> during =
                rolledUp.orElse(edges.get(i)).stream().map(reuse::filled).toList();
        reuse.add(
                new BuildStep(
                        new Part(store, placed[i].id()),
                        rolledUp.isPresent() ? Method.ROLL_UP : method,
                        viewThatNeeds(column),
                        during),
                edges.get(i));
    }

    /** A new first stage takes over live totals, but not on account of the views that read those. */
    private String viewThatNeeds(GroupDesign.Column column) {
        List<Label> second = design.secondStage().map(reuse.live()::holding).orElse(List.of());
        return Stream.concat(Stream.of(column), columns.stream())
                .filter(each -> second.stream()
                        .noneMatch(label -> label.find(each.cell().id()).isPresent()))
                .findFirst()
                .orElse(column)
                .view();
    }

    private void place(int i, Accumulator accumulator) {
        placed[i] = accumulator;
        contents.removeIf(content -> content.number() == keyWidth + accumulator.id());
        contents.add(new Label.Column(
                keyWidth + accumulator.id(), columns.get(i).cell().stateId()));
    }

    private PlacedStore finish(Store.Groups store) {
        Label live = reuse.live().labels().get(store.id());
        reuse.put(
                store,
                new Label(
                        store.id(),
                        design.id(),
                        design.view(),
                        Optional.of(Label.grouped(design.input()))
                                .filter(_ -> !design.standsForIndex()
                                        || (live != null && live.grouped().isPresent())),
                        Optional.empty(),
                        List.copyOf(contents)));
        IntStream accumulators = Arrays.stream(placed).mapToInt(accumulator -> keyWidth + accumulator.id());
        return new PlacedStore(
                store.id(),
                IntStream.concat(IntStream.range(0, keyWidth), accumulators)
                        .boxed()
                        .toList());
    }
}
