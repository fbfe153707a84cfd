package dev.shunt.planner.normalize;

import static dev.shunt.value.Lists.concatenate;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Percentile;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.normalize.NormalView.Hazard;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Walks one view's query from the bottom up. */
final class ViewNormalizer {
    private final ViewDefinition view;
    private final Map<String, NormalRelation> readable;
    private final SharedGroups sharedGroups;
    private final Rankings rankings;
    /** Whether inputs, groups and rankings are stored as they stand, so that nothing is merged with them. */
    private final boolean literal;

    /** Whether windows that read each other can share a store. */
    private final boolean stacks;

    /** Whether it may choose the stores in which a write does not read its whole group. */
    private final boolean seeks;

    /** By object, the aggregations that stand for others with these {@link OrderStatistics#percentiles}. */
    private final IdentityHashMap<Relation.Aggregate, Map<Integer, Percentile>> percentiles = new IdentityHashMap<>();

    /** Whether it takes care not to fail on rows that nothing uses. */
    private final List<Hazard> hazards = new ArrayList<>();

    private final Set<String> inputs = new LinkedHashSet<>();
    private final AntiJoins antiJoins = new AntiJoins();

    ViewNormalizer(
            ViewDefinition view,
            Map<String, NormalRelation> readable,
            SharedGroups sharedGroups,
            RankingLayouts layouts,
            boolean literal,
            int featureLevel) {
        this.literal = literal;
        this.stacks = !literal && featureLevel >= WindowStack.FEATURE_LEVEL;
        this.seeks = !literal && featureLevel >= GraphNormalizer.SEEKING_LEVEL;
        this.view = view;
        this.readable = readable;
        this.sharedGroups = sharedGroups;
        this.rankings = new Rankings(layouts, sharedGroups::isStored);
    }

    NormalView normalize() {
        NormalRelation block = evaluated(withGuards(view.query()));
        hazards.addAll(LimitChecks.of(block, inputs.stream().map(readable::get).toList(), hazards));
        if (ClockTables.isNeededBy(view.query())) {
            // No store may show it, yet a change that drops the clock must not run beside one that adds this view.
            inputs.add(ClockTables.LATEST);
        }
        return new NormalView(
                view,
                view.index().map(index -> OrderedIndexes.of(block, index)).orElse(block),
                List.copyOf(hazards),
                List.copyOf(inputs));
    }

    private Relation withGuards(Relation query) {
        return new EarlyFilters(readable).applyTo(seeks ? LatestRows.bounded(query) : query);
    }

    private Draft draft(Relation relation) {
        Draft draft = rewritten(relation);
        return literal && standsAlone(relation, draft) ? Draft.safe(GraphNormalizer.sealed(evaluated(draft))) : draft;
    }

    /** A join may have yet to meet the conditions of a WHERE, and be far too large to store. A table is stored anyway. */
    private static boolean standsAlone(Relation relation, Draft draft) {
        return switch (relation) {
            case Relation.Aggregate _, Relation.Rank _, Relation.Window _, Relation.Expand _ -> true;
            case Relation.SetOperation _, Relation.Sort _ -> true;
            case Relation.Scan _ ->
                draft.block().rows().isFiltered()
                        || !(draft.block().rows().soleAtom().orElse(null) instanceof Atom.Table);
            case Relation.Values _, Relation.Filter _, Relation.Project _, Relation.Join _ -> false;
        };
    }

    private Draft rewritten(Relation relation) {
        return switch (relation) {
            case Relation.Scan scan -> {
                inputs.add(scan.name());
                antiJoins.noteInput(readable.get(scan.name()).rows());
                yield Draft.safe(readable.get(scan.name()));
            }
            case Relation.Values values -> values(values);
            case Relation.Filter filter -> filter(draft(filter.input()), filter.condition());
            case Relation.Project project ->
                project(draft(withStatisticsApart(project.input(), project.columns())), project.columns());
            case Relation.Join join
            when join.isOnDemand() && Relations.canFail(join.right()) && !Facts.canFail(join.condition()) ->
                onDemand(join);
            case Relation.Join join ->
                join.kind() == JoinKind.INNER
                        ? filter(product(draft(join.left()), draft(join.right())), join.condition())
                        : outerJoin(join);
            case Relation.Aggregate aggregate ->
                statisticsApart(aggregate, Relations.columns(aggregate))
                        .map(this::draft)
                        .orElseGet(() -> aggregate(aggregate));
            case Relation.Rank rank -> rank(rank);
            case Relation.Window window -> window(window);
            case Relation.Expand expand -> {
                Draft input = Draft.safe(evaluated(expand.input()));
                yield Draft.safe(rankings.expand(input.block(), evaluate(expand.count(), input)));
            }
            case Relation.SetOperation set ->
                Draft.safe(SetOperations.of(set, evaluated(set.left()), evaluated(set.right()), sharedGroups));
            case Relation.Sort sort -> sort(sort);
        };
    }

    private Draft values(Relation.Values values) {
        Draft unit = Draft.safe(new NormalRelation(Rows.UNIT, List.of()));
        List<NormalRelation> rows =
                values.rows().stream().map(row -> evaluated(project(unit, row))).toList();
        return Draft.safe(Unions.of(rows, values.types()));
    }

    private static Draft project(Draft input, List<Expression> columns) {
        return Draft.of(
                input.block()
                        .with(columns.stream()
                                .map(column -> term(column, input))
                                .toList()),
                columns.stream().map(column -> Risks.canFail(column, input)).toList(),
                input.pending());
    }

    private Draft filter(Draft input, Expression condition) {
        antiJoins.noteFilter(condition, input.columns());
        var safe = new ArrayList<Term>();
        var pending = new ArrayList<>(input.pending());
        for (Expression conjunct : Expressions.conjuncts(condition)) {
            (Risks.canFail(conjunct, input) ? pending : safe).add(Terms.from(conjunct, input.columns()));
        }
        NormalRelation carried = Draft.of(input.block(), input.risky(), pending).carried();
        return new Draft(carried.where(Terms.and(safe)), input.risky());
    }

    private static Draft product(Draft left, Draft right) {
        NormalRelation product = Joins.product(left.carried(), right.carried());
        int split = left.carried().columns().size();
        var first = new Draft(product.with(product.columns().subList(0, split)), left.risky());
        var second = new Draft(
                product.with(product.columns().subList(split, product.columns().size())), right.risky());
        return Draft.of(
                product.with(concatenate(first.columns(), second.columns())),
                concatenate(left.risky(), right.risky()),
                concatenate(first.pending(), second.pending()));
    }

    /** The aggregate is always kept, as it is in a product. Only its failures wait until some row asks for it. */
    private Draft onDemand(Relation.Join join) {
        Draft left = draft(join.left());
        int before = hazards.size();
        Draft right = draft(join.right());
        List<Hazard> waiting = takeHazardsFrom(before);
        if (!waiting.isEmpty()) {
            NormalRelation asking = PendingConditions.apply(left, this::note);
            // A row whose own condition fails asks too. Else the aggregate's wrong value could drop it, and hide both.
            var demands = new ArrayList<NormalRelation>();
            demands.add(ifAny(asking.where(Terms.from(join.condition(), asking.columns()))));
            takeHazardsFrom(before).forEach(hazard -> demands.add(ifAny(failing(hazard))));
            demands.forEach(demand -> waiting.forEach(hazard -> hazards.add(given(demand, hazard))));
        }
        if (join.condition().equals(Expression.TRUE)) {
            return product(left, right);
        }
        var columns = new ArrayList<>(Relations.columns(join));
        columns.subList(left.columns().size(), columns.size())
                .replaceAll(value -> new Expression.Call(
                        Function.CASE,
                        List.of(join.condition(), value, new Expression.Constant(null, value.type())),
                        value.type()));
        return project(product(left, right), columns);
    }

    private List<Hazard> takeHazardsFrom(int position) {
        List<Hazard> taken = List.copyOf(hazards.subList(position, hazards.size()));
        hazards.subList(position, hazards.size()).clear();
        return taken;
    }

    /** One row, or else none and then the relation has none. What only a later condition joins is not counted as a product. */
    private NormalRelation ifAny(NormalRelation relation) {
        var count = new Aggregation.Call(AggregateCall.Kind.COUNT, Terms.ONE, false, Type.BIGINT);
        var all = new NormalRelation(Rows.UNIT, List.of());
        for (Rows part : PendingConditions.joinedParts(relation)) {
            NormalRelation total = sharedGroups.aggregate(view.name(), part, List.of(), List.of(count));
            Term some = Terms.test(Function.GREATER, total.columns().getFirst(), Terms.ZERO);
            all = Joins.product(all, total.where(some).with(List.of()));
        }
        return all;
    }

    /** As a condition, the failure keeps all other rows out of the join's index. */
    private static Hazard given(NormalRelation demand, Hazard hazard) {
        if (demand.rows().equals(Rows.UNIT)) {
            return hazard;
        }
        NormalRelation failing = Joins.product(failing(hazard), demand);
        return new Hazard(failing.rows(), failing.columns().getFirst());
    }

    private static NormalRelation failing(Hazard hazard) {
        return new NormalRelation(hazard.rows(), List.of(hazard.failure())).where(Terms.present(hazard.failure()));
    }

    private Draft outerJoin(Relation.Join join) {
        Draft left = filtered(draft(join.left()));
        Optional<NormalRelation> onAStack = SessionTotals.addedBy(join)
                .filter(_ -> stacks && !left.risky().contains(true))
                .flatMap(totals -> SessionTotals.of(left, totals, rankings.live()));
        if (onAStack.isPresent()) {
            return Draft.safe(onAStack.get());
        }
        Draft right = filtered(draft(join.right()));
        List<Boolean> risky = concatenate(left.risky(), right.risky());
        if (Risks.mayFail(join.condition(), risky)) {
            // The condition is evaluated for the same pairs as in an inner join.
            PendingConditions.watch(filter(product(left, right), join.condition()), this::note);
        }
        NormalRelation joined = join.kind() == JoinKind.FULL
                ? Joins.full(left, right, join.condition())
                : Joins.attach(join.kind(), left.block(), right, join.condition());
        return new Draft(joined, join.kind().keepsRightColumns() ? risky : left.risky());
    }

    /** The same rows, as far as {@code uses} can tell. */
    private Relation withStatisticsApart(Relation rows, List<Expression> uses) {
        return switch (rows) {
            case Relation.Filter filter ->
                new Relation.Filter(
                        withStatisticsApart(filter.input(), concatenate(uses, List.of(filter.condition()))),
                        filter.condition());
            case Relation.Aggregate aggregate ->
                statisticsApart(aggregate, uses).orElse(aggregate);
            case Relation _ -> rows;
        };
    }

    private Optional<Relation> statisticsApart(Relation.Aggregate aggregate, List<Expression> uses) {
        Optional<OrderStatistics> statistics = seeks ? OrderStatistics.of(aggregate, uses) : Optional.empty();
        statistics.ifPresent(found -> percentiles.put(found.rest(), found.percentiles()));
        return statistics.map(OrderStatistics::joined);
    }

    /** As it is written, unless nothing like that is stored and the groups of one side of its join are. */
    private Draft aggregate(Relation.Aggregate aggregate) {
        int before = hazards.size();
        Draft written = grouped(aggregate);
        if (literal || percentiles.containsKey(aggregate) || sharedGroups.readsStoredGroups(written.block())) {
            return written;
        }
        int asWritten = hazards.size();
        Optional<Draft> early = GroupsBeforeJoin.of(aggregate)
                .filter(split -> isStoredAsGroups(split.groups()))
                .map(split -> draft(split.whole()))
                .filter(draft -> sharedGroups.readsStoredGroups(draft.block())
                        || !sharedGroups.resemblesStoredGroups(written.block()));
        (early.isPresent() ? hazards.subList(before, asWritten) : hazards.subList(asWritten, hazards.size())).clear();
        return early.orElse(written);
    }

    /** An input that has one row for each key already is not grouped again, and saves nothing. */
    private boolean isStoredAsGroups(Relation.Aggregate aggregate) {
        NormalRelation groups = grouped(aggregate).block();
        return sharedGroups.readsStoredGroups(groups)
                && !groups.rows()
                        .instances()
                        .equals(draft(aggregate.input()).block().rows().instances());
    }

    private Draft grouped(Relation.Aggregate aggregate) {
        Draft input = inputOf(aggregate);
        List<Term> keys =
                aggregate.keys().stream().map(key -> evaluate(key, input)).toList();
        var calls = new ArrayList<Aggregation.Call>();
        for (AggregateCall call : aggregate.calls()) {
            Term argument =
                    TermLogic.normalize(Terms.when(evaluate(call.filter(), input), term(call.argument(), input)));
            if (Risks.canFail(call.argument(), input)) {
                note(input.block().rows(), argument);
            }
            calls.add(new Aggregation.Call(
                    call.kind(),
                    withinLimit(input.block().rows(), argument),
                    call.distinct(),
                    call.type(),
                    Optional.ofNullable(
                            percentiles.getOrDefault(aggregate, Map.of()).get(calls.size()))));
        }
        int width = keys.size() + calls.size();
        calls.addAll(Aggregation.sumsThatCanOverflow(calls));
        NormalRelation groups = groupsOf(input.block().rows(), keys, calls);
        groups.columns().stream().skip(width).forEach(sum -> note(groups.rows(), sum));
        return Draft.safe(groups.with(groups.columns().subList(0, width)));
    }

    /** Groups that are stored with all their values stay so, for as long as they can be kept or patched. So do those of short runs. */
    private NormalRelation groupsOf(Rows rows, List<Term> keys, List<Aggregation.Call> calls) {
        ShortRuns.Grouping grouping = (input, by, all) -> sharedGroups.aggregate(view.name(), input, by, all);
        return (stacks ? ShortRuns.of(rows, keys, calls, rankings.live()) : Optional.<ShortRuns>empty())
                .filter(runs -> sharedGroups.resemblesStoredGroups(runs.bareGroups())
                        || !sharedGroups.resemblesStoredGroups(Aggregation.of(rows, keys, List.of())))
                .map(runs -> runs.grouped(grouping))
                .orElseGet(() -> grouping.of(rows, keys, calls));
    }

    /** Views with other aggregates share the groups' store, so an argument that is too long must fail a check, and not stop that store. */
    private Term withinLimit(Rows rows, Term argument) {
        if (!Risks.canOutgrowLimit(argument) || Terms.usesClock(argument)) {
            return argument;
        }
        Term failure = Terms.call(Function.FAILURE_OF, Type.TEXT, argument);
        hazards.add(new Hazard(rows.supplying(List.of(argument)), failure));
        return Terms.when(Terms.test(Function.IS_NULL, failure), argument);
    }

    private Draft inputOf(Relation.Aggregate aggregate) {
        Draft input = filtered(draft(aggregate.input()));
        var used = new ArrayList<>(aggregate.keys());
        aggregate.calls().forEach(call -> used.addAll(List.of(call.argument(), call.filter())));
        List<Term> terms =
                used.stream().map(part -> Terms.from(part, input.columns())).toList();
        NormalRelation block = literal ? input.block() : antiJoins.recognize(input.block(), terms);
        // The columns that are not used must not keep a ranking.
        var read = new BitSet();
        used.forEach(part -> read.or(Expressions.columns(part)));
        List<Term> columns = IntStream.range(0, block.columns().size())
                .mapToObj(i -> read.get(i)
                        ? block.columns().get(i)
                        : Terms.literal(null, block.columns().get(i).type()))
                .toList();
        return new Draft(withoutIdleRankings(block.with(columns)), input.risky());
    }

    private Draft rank(Relation.Rank rank) {
        Draft input = Draft.safe(evaluated(rank.input()));
        List<Term> partition =
                rank.partition().stream().map(key -> evaluate(key, input)).toList();
        return Draft.safe(rankings.rank(
                input.block(), rank.kind(), partition, TimeOrders.withoutTime(order(rank.order(), input))));
    }

    private Draft window(Relation.Window window) {
        Draft input = Draft.safe(evaluated(window.input()));
        List<Term> partition =
                window.partition().stream().map(key -> evaluate(key, input)).toList();
        List<Atom.Ranked.Call> calls = window.calls().stream()
                .map(call -> new Atom.Ranked.Call(call, evaluate(call.argument(), input)))
                .toList();
        List<Atom.Ranked.Order> order = order(window.order(), input);
        boolean measured = window.calls().stream().anyMatch(TimeOrders::measuresKey);
        return Draft.safe(
                rankings.window(input.block(), partition, measured ? order : TimeOrders.withoutTime(order), calls));
    }

    private Draft sort(Relation.Sort sort) {
        if (sort.limit().isEmpty() && sort.offset() == 0) {
            return draft(sort.input());
        }
        Draft input = Draft.safe(evaluated(sort.input()));
        if (sort.isFence()) {
            return Draft.safe(GraphNormalizer.sealed(input.block()));
        }
        return Draft.safe(rankings.slice(
                input.block(), TimeOrders.withoutTime(order(sort.order(), input)), sort.offset(), sort.limit()));
    }

    private List<Atom.Ranked.Order> order(List<SortKey> keys, Draft input) {
        return keys.stream()
                .map(key -> new Atom.Ranked.Order(evaluate(key.value(), input), key.descending(), key.nullsFirst()))
                .toList();
    }

    /** Applies the conjuncts that were put off. */
    private Draft filtered(Draft draft) {
        NormalRelation block = PendingConditions.apply(draft, this::note);
        return new Draft(Unions.withFilterInBranches(block, draft.risky()), draft.risky());
    }

    private NormalRelation evaluated(Relation relation) {
        return evaluated(draft(relation));
    }

    private NormalRelation evaluated(Draft draft) {
        NormalRelation written = filtered(draft).block();
        NormalRelation block = literal ? written : antiJoins.recognize(written, written.columns());
        for (int i = 0; i < block.columns().size(); i++) {
            if (draft.risky().get(i)) {
                note(block.rows(), block.columns().get(i));
            }
        }
        return withoutIdleRankings(block.trimmed()).trimmed();
    }

    private NormalRelation withoutIdleRankings(NormalRelation relation) {
        return literal ? relation : new IdleRankings(sharedGroups::isStored).removedFrom(relation);
    }

    private Term evaluate(Expression expression, Draft input) {
        Term term = term(expression, input);
        if (Risks.canFail(expression, input)) {
            note(input.block().rows(), term);
            if (term instanceof Term.Literal
                    && expression instanceof Expression.Call test
                    && test.function() == Function.IS_NULL) {
                // The answer is known, as for coalesce(ref::int, 0). But it is by its count of NULLs that IN has its
                // failures.
                var _ = evaluate(test.argument(0), input);
            }
        }
        return term;
    }

    /** What fails only at some times is not watched, as that would look at every row each second. Each read tries it. */
    private void note(Rows rows, Term value) {
        if (value instanceof Term.Call) {
            Term culprit = Risks.culprit(value);
            if (culprit instanceof Term.Call call && Terms.usesClock(call)) {
                if (call.function().propagatesNull()) {
                    call.arguments().stream().filter(Risks::canFail).forEach(argument -> note(rows, argument));
                }
                return;
            }
            // A bad escape is too rare to be worth a join with the clock, which can have the view refused.
            Rows watched = rows.conditions().stream().anyMatch(Terms::usesClock) && Risks.failsOnlyInJson(culprit)
                    ? rows.keeping(condition -> !Terms.usesClock(condition))
                    : rows;
            CarriedErrors.narrowed(new NormalRelation(watched.supplying(List.of(culprit)), List.of(culprit)))
                    .forEach(part -> hazards.add(new Hazard(
                            part.rows(),
                            Terms.call(
                                    Function.FAILURE_OF,
                                    Type.TEXT,
                                    part.columns().getFirst()))));
        }
    }

    private static Term term(Expression expression, Draft input) {
        Term term = Terms.from(expression, input.columns());
        return expression instanceof Expression.Call
                ? NormalGrouping.withoutIdleTruncation(TermLogic.normalize(term))
                : term;
    }
}
