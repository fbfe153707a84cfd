package dev.shunt.planner.layout;

import dev.shunt.dataflow.Accumulator.Kind;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Attribute.Measure;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.TotalLimits;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** Stored groups. Each measure is a formula over accumulators, which the measures share. */
public final class GroupDesign implements Design {
    /** An accumulator. Its placeholder id is its position among these. */
    public record Column(Cell cell, String view, List<Edge> edges) {}

    private final Blueprint blueprint;
    private final Atom.Group group;
    private final Optional<Atom.Group> firstStage;
    private final Optional<GroupedFacts> groupedFacts;
    private final GroupKey key;
    private final Store.Groups shape;
    private final String view;
    private final Cell first;
    private final List<Column> columns = new ArrayList<>();
    private final Map<Identity, Integer> positions = new HashMap<>();
    /** By object, as equal attributes may differ in their types. */
    private final IdentityHashMap<Attribute, Expression> readings = new IdentityHashMap<>();

    private boolean written;
    private Optional<Identity> secondStage = Optional.empty();

    GroupDesign(
            Blueprint blueprint,
            Atom.Group group,
            Optional<Atom.Group> firstStage,
            Optional<GroupedFacts> groupedFacts,
            GroupKey key,
            StoreId placeholder) {
        this.blueprint = blueprint;
        this.group = group;
        this.firstStage = firstStage;
        this.groupedFacts = groupedFacts;
        this.key = key;
        this.shape = new Store.Groups(
                placeholder, key.terms().size(), key.partitionWidth(), List.of(), List.of(), Optional.empty());
        this.view = blueprint.currentView();
        this.first = new Cell(
                Kind.BIGINT_TOTAL,
                Summands.weightOf(group),
                List.of(),
                group.finer().stream().toList());
        held(first);
    }

    @Override
    public Identity id() {
        return group.id();
    }

    @Override
    public Store.Groups shape() {
        return shape;
    }

    @Override
    public String view() {
        return view;
    }

    @Override
    public List<Input> inputs() {
        return columns.stream()
                .flatMap(column -> column.edges.stream())
                .map(Edge::input)
                .toList();
    }

    public Rows input() {
        return group.input();
    }

    Atom.Group group() {
        return group;
    }

    /** See {@link TwoStageGroups}. */
    public boolean hasFirstStage() {
        return firstStage.isPresent();
    }

    /** The groups of which these are the first stage, if they are. */
    public Optional<Identity> secondStage() {
        return secondStage;
    }

    void markAsFirstStageOf(Atom.Group second) {
        secondStage = Optional.of(second.id());
    }

    public GroupKey key() {
        return key;
    }

    public List<Column> columns() {
        return List.copyOf(columns);
    }

    /** Whether it only tells a semi or anti join which keys there are, as an index would. */
    public boolean standsForIndex() {
        return !written;
    }

    /** Some view has these groups in its normal form. */
    void markAsWritten() {
        written = true;
    }

    /** A global group counts one more than its rows, by its last edge, so that it is there without any. */
    public boolean countsUnit(Cell cell) {
        return group.global() && cell.id().equals(first.id());
    }

    Expression read(Attribute attribute) {
        Expression reading = readings.get(attribute);
        if (reading == null) {
            reading = readAnew(attribute);
            readings.put(attribute, reading);
        }
        return reading;
    }

    private Expression readAnew(Attribute attribute) {
        return StoredColumns.read(
                switch (attribute) {
                    case Attribute.Passed passed -> constant(passed.term());
                    case Measure measure -> measure(measure);
                    case Attribute.Slot _, Attribute.Choice _, Attribute.Rank _, Attribute.WindowResult _ ->
                        throw new IllegalArgumentException(
                                "groups have no " + attribute.getClass().getSimpleName());
                });
    }

    /** What the key column cannot give back as it was written, or is not in the key at all, is kept as a maximum. */
    private Term constant(Term term) {
        int position = key.terms().indexOf(term);
        if (position >= 0 && TermLogic.equalMeansSame(term)) {
            return GroupKey.restore(term, StoredColumns.column(position, GroupKey.storedType(term)));
        }
        Optional<Term> overFiner = group.finer().flatMap(finer -> finer.restate(term));
        List<Atom.Group> levels = overFiner.isPresent() ? group.finer().stream().toList() : List.of();
        return held(new Cell(Kind.MAXIMUM, overFiner.orElse(term), levels, List.of()));
    }

    private Term measure(Measure measure) {
        return switch (measure.kind()) {
            case COUNT -> limited(count(measure.argument(), measure), measure);
            case SUM -> sum(measure);
            case TOTAL -> total(measure.argument(), measure);
            case MIN -> held(Kind.MINIMUM, measure.argument(), measure);
            case MAX -> held(Kind.MAXIMUM, measure.argument(), measure);
            case PERCENTILE -> held(Kind.PERCENTILE, measure.argument(), measure);
        };
    }

    private static Term limited(Term total, Measure measure) {
        return TotalLimits.clamped(
                total, TotalLimits.greatest(TotalLimits.digits(measure).orElseThrow()));
    }

    private Term count(Term filter, Measure measure) {
        return total(Terms.when(filter, Terms.ONE), measure);
    }

    /** Integers of every width share one kind of total, so that widening a column leaves its sums as they are. */
    private Term total(Term argument, Measure measure) {
        Term summand = Summands.of(argument);
        Kind kind = summand.type().kind().integral() ? Kind.BIGINT_TOTAL : Kind.NUMERIC_TOTAL;
        var cell = new Cell(kind, summand, measure.levels(), measure.route());
        return countsUnit(cell) ? Terms.call(Function.SUBTRACT, Type.BIGINT, held(cell), Terms.ONE) : held(cell);
    }

    /** As in PostgreSQL, a sum of no values is NULL, and a sum shows as many decimals as any of its values does. */
    private Term sum(Measure measure) {
        Term argument = measure.argument();
        Term total = total(argument, measure);
        if (total.type().kind().integral()) {
            total = measure.type().equals(Type.BIGINT)
                    ? limited(total, measure)
                    : Terms.call(Function.EXACT_NUMERIC, Type.NUMERIC, total);
        } else {
            OptionalInt scale = TermLogic.scale(argument);
            Term decimals = scale.isPresent()
                    ? Terms.literal((long) scale.getAsInt(), Type.INT)
                    : held(Kind.MAXIMUM, Terms.call(Function.SCALE, Type.INT, argument), measure);
            total = Terms.call(Function.ROUND, Type.NUMERIC, total, decimals);
            if (scale.isEmpty()) {
                return total;
            }
        }
        Term present = TermLogic.normalize(Terms.present(argument));
        return present.equals(Terms.TRUE) && !group.global()
                ? total
                : Terms.when(Terms.test(Function.LESS, Terms.ZERO, count(present, measure)), total);
    }

    private Term held(Kind kind, Term argument, Measure measure) {
        return held(new Cell(kind, argument, measure.levels(), measure.route(), measure.percentile()));
    }

    private Term held(Cell asked) {
        Cell cell = firstStage
                .filter(_ -> asked.allowsTwoStages())
                .map(buckets -> new Cell(asked.kind(), asked.argument(), List.of(), List.of(buckets)))
                .orElse(asked);
        Integer position = positions.get(cell.id());
        if (position == null) {
            List<Edge> edges = blueprint.stands(id()) ? List.of() : edgesInto(cell);
            position = columns.size();
            positions.put(cell.id(), position);
            columns.add(new Column(cell, blueprint.currentView(), edges));
        }
        return StoredColumns.column(shape.keyWidth() + position, typeOf(cell));
    }

    private List<Edge> edgesInto(Cell cell) {
        var edges = new ArrayList<>(groupedFacts
                .flatMap(facts -> facts.feed(cell, key.terms()))
                .map(this::fromGroupedFacts)
                .orElseGet(() -> cell.route().isEmpty() ? fromRows(cell) : fromFinerGroups(cell)));
        if (countsUnit(cell)) {
            edges.add(new Edge(new Input.Unit(), Expression.TRUE, List.of(Expression.ONE), Expression.ONE));
        }
        return List.copyOf(edges);
    }

    public static Type typeOf(Cell cell) {
        return switch (cell.kind()) {
            case BIGINT_TOTAL -> Type.BIGINT;
            case NUMERIC_TOTAL -> Type.NUMERIC;
            case MINIMUM, MAXIMUM, PERCENTILE -> cell.argument().type();
        };
    }

    private List<Edge> fromRows(Cell cell) {
        var terms = new ArrayList<>(keysOver(cell.levels()));
        terms.add(cell.argument());
        Rows rows =
                cell.levels().isEmpty() ? group.input() : Rows.of(cell.levels().getLast());
        List<Term> filter = cell.levels().size() == 1 ? filterOver(cell.levels().getFirst()) : List.of();
        Optional<Atom.Group> sparse = cell.levels().size() == 1 && filter.isEmpty()
                ? SparseLevel.of(cell.levels().getFirst(), cell.argument())
                        .filter(level -> blueprint.prefers(level, cell.levels().getFirst()))
                : Optional.empty();
        if (sparse.isPresent()) {
            Instance level = Instance.of(sparse.get());
            rows = Rows.of(sparse.get());
            terms.replaceAll(term -> Terms.replaceLeaves(term, leaf -> level.leaf(leaf.attribute())));
        }
        List<Term> read = Lists.concatenate(terms, filter);
        return blueprint.taps(blueprint.joins().asBefore(rows.including(terms), read), read).stream()
                .map(tap -> tap.where(filter).edge(terms))
                .toList();
    }

    private List<Edge> fromGroupedFacts(GroupedFacts.Feed feed) {
        return blueprint.taps(feed.rows(), Lists.concatenate(feed.columns(), List.of(feed.copies()))).stream()
                .map(tap -> tap.times(feed.copies()).edge(feed.columns()))
                .toList();
    }

    private List<Edge> fromFinerGroups(Cell cell) {
        Atom.Group finer = cell.route().getFirst();
        Tap groups = blueprint.taps(Rows.of(finer), List.of()).getFirst();
        GroupDesign source = blueprint.groups(finer);
        Cell wanted = cell.finer();
        Pivot pivot = source.positions.containsKey(wanted.id()) || source.secondStage.isPresent()
                ? Pivot.none(wanted)
                : Pivot.of(wanted, finer);
        Edge keys = groups.where(filterOver(finer)).where(pivot.filter()).edge(keysOver(List.of(finer)));
        var values = new ArrayList<>(keys.columns());
        values.add(StoredColumns.read(source.held(pivot.cell())));
        return List.of(keys.withColumns(values));
    }

    /** Which of the finer groups hold this group's rows. */
    private List<Term> filterOver(Atom.Group finer) {
        return group.input().conditionsBeyond(finer.input()).stream()
                .map(condition -> finer.restate(condition).orElseThrow())
                .toList();
    }

    private List<Term> keysOver(List<Atom.Group> levels) {
        List<Term> keys = key.terms();
        for (Atom.Group level : levels) {
            keys = keys.stream().map(term -> level.restate(term).orElseThrow()).toList();
        }
        return keys;
    }
}
