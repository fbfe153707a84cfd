package dev.shunt.planner.normalize;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Frame;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.WindowLayer;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An aggregate over a whole session, as in {@code min(at) OVER (PARTITION BY user_id, session_no)}, as one more call of the stack that
 * numbers the sessions. The binder writes it as a join of the rows to their own groups, which would store them all once more.
 *
 * <p>Safety: the groups are of the very rows that are joined, so each row finds just one, which has the rows of its partition.
 */
final class SessionTotals {
    private SessionTotals() {}

    /** Present if the join adds to each row one aggregate of its own group. */
    static Optional<Relation.Aggregate> addedBy(Relation.Join join) {
        if (join.kind() != JoinKind.LEFT
                || !(join.right() instanceof Relation.Aggregate totals)
                || totals.calls().size() != 1
                || totals.keys().isEmpty()) {
            return Optional.empty();
        }
        int width = join.left().types().size();
        List<Expression> sameGroup = IntStream.range(0, totals.keys().size())
                .<Expression>mapToObj(key -> {
                    Expression own = totals.keys().get(key);
                    return new Expression.Call(
                            Function.NOT_DISTINCT,
                            List.of(own, new Expression.Column(width + key, own.type())),
                            Type.BOOLEAN);
                })
                .toList();
        return Optional.of(totals)
                .filter(_ -> Expressions.conjuncts(join.condition()).equals(sameGroup)
                        && onlyAddsColumns(join.left(), totals.input()));
    }

    private static boolean onlyAddsColumns(Relation wider, Relation rows) {
        return wider.equals(rows)
                || switch (wider) {
                    case Relation.Window window -> onlyAddsColumns(window.input(), rows);
                    case Relation.Rank rank -> onlyAddsColumns(rank.input(), rows);
                    case Relation.Join join -> addedBy(join).isPresent() && onlyAddsColumns(join.left(), rows);
                    case Relation _ -> false;
                };
    }

    /** Gives the input's columns, then the keys and the aggregate. Empty unless the keys are those of a stack's sessions. */
    static Optional<NormalRelation> of(Draft input, Relation.Aggregate totals, WindowLayer.Live live) {
        Rows rows = input.block().rows();
        AggregateCall call = totals.calls().getFirst();
        if (rows.isFiltered()
                || !(rows.soleAtom().orElse(null) instanceof Atom.Ranked lower)
                || Stream.concat(totals.keys().stream(), Stream.of(call.argument(), call.filter()))
                        .anyMatch(used -> Risks.canFail(used, input))) {
            return Optional.empty();
        }
        List<Term> keys = totals.keys().stream().map(key -> termOf(key, input)).toList();
        Term argument = Terms.when(termOf(call.filter(), input), termOf(call.argument(), input));
        if (Risks.canOutgrowLimit(argument) || !keys.stream().allMatch(TermLogic::equalMeansSame)) {
            return Optional.empty();
        }
        return overWhole(call, argument)
                .flatMap(whole -> WindowLayer.of(lower, live).map(below -> below.toppedBy(keys, List.of(whole))))
                .filter(window -> WindowLayer.of(window, live)
                        .filter(WindowLayer::isBySession)
                        .isPresent())
                .map(window -> {
                    Instance top = Instance.of(window);
                    var columns = new ArrayList<Term>();
                    Stream.concat(input.columns().stream(), keys.stream())
                            .forEach(column -> columns.add(top.passedOn(column)));
                    Term result = top.leaf(new Attribute.WindowResult(0, call.type()));
                    columns.add(
                            call.kind() == AggregateCall.Kind.COUNT
                                    ? Terms.call(Function.COALESCE, Type.BIGINT, result, Terms.ZERO)
                                    : result);
                    return new NormalRelation(Rows.of(window), columns);
                });
    }

    private static Term termOf(Expression expression, Draft input) {
        return TermLogic.normalize(Terms.from(expression, input.columns()));
    }

    private static Optional<Atom.Ranked.Call> overWhole(AggregateCall call, Term argument) {
        Type type = call.type();
        boolean isExact = type.equals(Type.BIGINT) || argument.type().kind() == Type.Kind.NUMERIC;
        return Optional.ofNullable(
                        switch (call.kind()) {
                            case COUNT ->
                                whole(WindowCall.Kind.SUM, Terms.when(Terms.present(argument), Terms.ONE), type);
                            case SUM -> isExact ? whole(WindowCall.Kind.SUM, argument, type) : null;
                            case MIN, BOOL_AND -> whole(WindowCall.Kind.MIN, argument, type);
                            case MAX, BOOL_OR -> whole(WindowCall.Kind.MAX, argument, type);
                            case AVG -> null;
                        })
                .filter(_ -> !call.distinct());
    }

    private static Atom.Ranked.Call whole(WindowCall.Kind kind, Term argument, Type type) {
        return new Atom.Ranked.Call(
                new WindowCall(kind, Expression.ONE, Frame.WHOLE, null, type), TermLogic.normalize(argument));
    }
}
