package dev.shunt.planner.normalize;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Frame;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.WindowLayer;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Groups that are runs of a window's rows, as sessions are. Their extremes and distinct counts would store a value for nearly every row. So
 * one more layer of that window's stack works these out for each run of a few rows, and only the rows of longer runs are stored.
 *
 * <pre>
 * min(x)             min(CASE WHEN long THEN x WHEN first THEN min(x) OVER ahead END)
 * count(DISTINCT x)  count(x) FILTER (WHERE NOT long AND NOT repeats) + count(DISTINCT CASE WHEN long THEN x END)
 * </pre>
 *
 * <p>The commonest extremes need no such frame, as {@link DecidingRow one row} of the run has them.
 *
 * <p>Safety: the layer is partitioned by the group's keys, so all rows of a group agree on whether it is long, and in a short one these frames
 * hold all of it. An extreme is also right if a group has several runs. Every frame is bounded, so a write reads no more for a longer run.
 */
final class ShortRuns {
    /** A write to a large partition computes so many rows on either side. Most sessions are shorter. */
    private static final long MOST_ROWS = 32;

    private static final Atom.Ranked.Call NEIGHBOURS =
            call(WindowCall.Kind.SUM, Terms.ONE, -MOST_ROWS, MOST_ROWS, Type.BIGINT);
    private static final Atom.Ranked.Call PREVIOUS = neighbour(Terms.ONE, -1);

    private final Atom.Ranked layer;
    private final Instance rows;
    private final List<Term> keys;
    private final List<Aggregation.Call> calls;
    private final boolean runsAreGroups;

    /** The layer without the calls of any aggregate. */
    private final WindowLayer bare;

    private ShortRuns(
            Atom.Ranked layer, WindowLayer bare, List<Term> keys, List<Aggregation.Call> calls, boolean runsAreGroups) {
        this.runsAreGroups = runsAreGroups;
        this.bare = bare;
        this.layer = layer;
        this.keys = keys;
        this.calls = calls;
        rows = Instance.of(layer);
    }

    /** Empty if no aggregate would gain, or if the layer would need a store of its own. */
    static Optional<ShortRuns> of(Rows input, List<Term> keys, List<Aggregation.Call> calls, WindowLayer.Live live) {
        if (input.isFiltered()
                || !(input.soleAtom().orElse(null) instanceof Atom.Ranked lower)
                || !lower.canBeStacked()
                || calls.stream().allMatch(call -> overRun(call, true).isEmpty())
                || Dependencies.of(input, keys).fixesRow()) {
            return Optional.empty();
        }
        return WindowLayer.of(lower, live)
                .flatMap(below -> of(below, keys, keys, calls, live)
                        .or(() -> of(below, Dependencies.minimal(input, keys), keys, calls, live))
                        .or(() -> runsBehind(keys, lower).flatMap(parts -> of(below, parts, keys, calls, live))));
    }

    /** The runs are the rows that agree in {@code partition}, which decides the keys. */
    private static Optional<ShortRuns> of(
            WindowLayer below,
            List<Term> partition,
            List<Term> keys,
            List<Aggregation.Call> calls,
            WindowLayer.Live live) {
        boolean areGroups = partition.stream().allMatch(Dependencies.of(Rows.of(below.window()), keys)::determines);
        if (calls.stream().allMatch(call -> overRun(call, areGroups).isEmpty())) {
            return Optional.empty();
        }
        List<Atom.Ranked.Call> common = List.of(NEIGHBOURS, PREVIOUS);
        return stacked(below.toppedBy(partition, common), live).flatMap(bare -> {
            var needed = new LinkedHashMap<Identity, Atom.Ranked.Call>();
            Stream.concat(common.stream(), calls.stream().flatMap(call -> neededBy(call, bare, areGroups).stream()))
                    .forEach(call -> needed.putIfAbsent(call.id(), call));
            Atom.Ranked layer = below.toppedBy(partition, List.copyOf(needed.values()));
            return stacked(layer, live).map(_ -> new ShortRuns(layer, bare, keys, calls, areGroups));
        });
    }

    private static Optional<WindowLayer> stacked(Atom.Ranked layer, WindowLayer.Live live) {
        return WindowLayer.of(layer, live).filter(found -> !found.within().isEmpty());
    }

    private static Optional<Atom.Ranked.Call> neededBy(Aggregation.Call call, WindowLayer bare, boolean runsAreGroups) {
        return overRun(call, runsAreGroups)
                .flatMap(whole ->
                        DecidingRow.of(call, bare).map(DecidingRow::rival).orElse(Optional.of(whole)));
    }

    /** What a key such as {@code md5(user_id || '-' || session_no)} is made of. Several runs may then be one group, unless those are keys too. */
    private static Optional<List<Term>> runsBehind(List<Term> keys, Atom.Ranked lower) {
        var parts = new LinkedHashSet<Term>();
        lower.partition().forEach(key -> parts.add(Instance.of(lower).passedOn(key)));
        Terms.leaves(keys).stream().filter(Term.Leaf::isComputedByARanking).forEach(parts::add);
        return parts.stream().allMatch(TermLogic::equalMeansSame)
                        && keys.stream().allMatch(Dependencies.of(Rows.of(lower), List.copyOf(parts))::determines)
                ? Optional.of(List.copyOf(parts))
                : Optional.empty();
    }

    /** What the layer computes for an aggregate, if it gains by that. A window's result has no known scale, which the sums of a NUMERIC need. */
    private static Optional<Atom.Ranked.Call> overRun(Aggregation.Call call, boolean runsAreGroups) {
        Term value = call.argument();
        if (call.percentile().isPresent()
                || Terms.leaves(value).isEmpty()
                || !TermLogic.equalMeansSame(value)
                || value.type().kind() == Type.Kind.NUMERIC) {
            return Optional.empty();
        }
        return Optional.ofNullable(
                switch (call.kind()) {
                    case MIN -> call(WindowCall.Kind.MIN, value, 0, MOST_ROWS, value.type());
                    case MAX -> call(WindowCall.Kind.MAX, value, 0, MOST_ROWS, value.type());
                    case COUNT ->
                        call.distinct() && runsAreGroups
                                ? call(WindowCall.Kind.REPEATS, value, -MOST_ROWS, -1, Type.BOOLEAN)
                                : null;
                    case SUM, AVG, BOOL_AND, BOOL_OR -> null;
                });
    }

    /** It is NULL if the run has no row at that distance, or if {@code count} is NULL there. */
    static Atom.Ranked.Call neighbour(Term count, long distance) {
        return call(WindowCall.Kind.SUM, count, distance, distance, Type.BIGINT);
    }

    private static Atom.Ranked.Call call(WindowCall.Kind kind, Term argument, long from, long to, Type type) {
        Frame frame = Frame.rows(from == 0 ? Frame.Bound.CURRENT : Frame.Bound.at(from), Frame.Bound.at(to));
        Object parameter = kind == WindowCall.Kind.REPEATS ? MOST_ROWS : null;
        return new Atom.Ranked.Call(new WindowCall(kind, Expression.ONE, frame, parameter, type), argument);
    }

    /** Groups some rows by some keys. It gives the keys, and then the calls. */
    interface Grouping {
        NormalRelation of(Rows rows, List<Term> keys, List<Aggregation.Call> calls);
    }

    /** Without any aggregate. */
    NormalRelation bareGroups() {
        return Aggregation.of(Rows.of(layer), keys.stream().map(rows::passedOn).toList(), List.of());
    }

    /** Gives the keys, and then the calls. */
    NormalRelation grouped(Grouping grouping) {
        List<List<Aggregation.Call>> parts = calls.stream().map(this::partsOf).toList();
        NormalRelation groups = grouping.of(
                Rows.of(layer),
                keys.stream().map(rows::passedOn).toList(),
                parts.stream().flatMap(List::stream).toList());
        var columns = new ArrayList<>(groups.columns().subList(0, keys.size()));
        Iterator<Term> results = groups.columns().listIterator(keys.size());
        for (List<Aggregation.Call> own : parts) {
            Term first = results.next();
            columns.add(own.size() == 1 ? first : Terms.call(Function.ADD, Type.BIGINT, first, results.next()));
        }
        return groups.with(columns);
    }

    /** One aggregate over the layer's rows, or two counts that add up. */
    private List<Aggregation.Call> partsOf(Aggregation.Call call) {
        Term value = rows.passedOn(call.argument());
        Optional<Term> ofRun = neededBy(call, bare, runsAreGroups).map(this::result);
        if (ofRun.isEmpty()) {
            return List.of(call.over(value));
        }
        if (DecidingRow.of(call, bare).isPresent()) {
            return List.of(call.over(Terms.when(Terms.test(Function.IS_NULL, ofRun.get()), value)));
        }
        Term isLong = Terms.test(Function.LESS, Terms.literal(MOST_ROWS, Type.BIGINT), result(NEIGHBOURS));
        if (call.kind() != AggregateCall.Kind.COUNT) {
            Term once = Terms.when(Terms.test(Function.IS_NULL, result(PREVIOUS)), ofRun.get());
            return List.of(call.over(Terms.call(Function.CASE, value.type(), isLong, value, once)));
        }
        Term isNew = Terms.and(List.of(Terms.test(Function.NOT, isLong), Terms.test(Function.NOT, ofRun.get())));
        return List.of(
                new Aggregation.Call(call.kind(), Terms.when(isNew, Terms.ONE), false, call.type()),
                call.over(Terms.when(isLong, value)));
    }

    private Term result(Atom.Ranked.Call call) {
        List<Identity> ids = layer.window().orElseThrow().calls().stream()
                .map(Atom.Ranked.Call::id)
                .toList();
        return rows.leaf(
                new Attribute.WindowResult(ids.indexOf(call.id()), call.shape().type()));
    }
}
