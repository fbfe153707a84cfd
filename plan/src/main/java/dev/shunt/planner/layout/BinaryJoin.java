package dev.shunt.planner.layout;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.wiring.Half;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * One join, for which this finds two stores whose matching rows share a shard. A table or groups serves as it is if its
 * key suits; any other side is copied into an index.
 *
 * @param shared leaves that both sides give, and that must be equal
 * @param condition the other conjuncts that decide a match
 * @param filter the conjuncts that apply after an outer join
 */
record BinaryJoin(
        JoinKind kind, Operand left, Operand right, List<Term> shared, List<Term> condition, List<Term> filter) {
    /** Each term is over its own side's rows. */
    private record Equality(Function function, Term left, Term right) {
        Term of(int side) {
            return side == Port.LEFT ? left : right;
        }
    }

    private record Key(List<Equality> parts, int partitionWidth) {}

    private record Side(StoreId store, Expression filter, java.util.function.Function<Term, Expression> read) {}

    List<Tap> taps(Blueprint blueprint) {
        var equalities = new ArrayList<Equality>();
        var others = new ArrayList<Term>();
        shared.forEach(
                leaf -> equalities.add(equality(Function.EQUAL, leaf, leaf).orElseThrow()));
        condition.forEach(conjunct -> equality(conjunct).ifPresentOrElse(equalities::add, () -> others.add(conjunct)));
        equalities.sort(Comparator.comparing(Equality::left, GroupKey.USUAL_ORDER.thenComparing(Term.ORDER)));

        Optional<Key> leftKey = ownKey(blueprint, Port.LEFT, equalities);
        Optional<Key> rightKey = ownKey(blueprint, Port.RIGHT, equalities);
        Key key = leftKey.or(() -> rightKey).orElseGet(() -> new Key(equalities, equalities.size()));
        Side first = side(blueprint, Port.LEFT, key, leftKey.equals(Optional.of(key)));
        Side second = side(blueprint, Port.RIGHT, key, rightKey.equals(Optional.of(key)));
        java.util.function.Function<Term.Leaf, Expression> leaves = leaf ->
                left.supplies().test(leaf) ? read(leaf, left, first, Port.LEFT) : read(leaf, right, second, Port.RIGHT);

        var matching = new ArrayList<Expression>();
        others.forEach(conjunct -> matching.add(Terms.toExpression(conjunct, leaves)));
        equalities.forEach(equality -> matching.add(leftToTest(equality, key, first, second)));
        var join = new Input.Join(kind, key.parts.size(), first.store, second.store, Expressions.and(matching));
        return filtered(join, first.filter, second.filter, leaves).stream()
                .map(tap -> tap.where(filter))
                .toList();
    }

    /** The join of the rows that pass each side's filter. */
    private List<Tap> filtered(
            Input.Join join,
            Expression leftFilter,
            Expression rightFilter,
            java.util.function.Function<Term.Leaf, Expression> leaves) {
        if (kind == JoinKind.FULL && !(leftFilter.equals(Expression.TRUE) && rightFilter.equals(Expression.TRUE))) {
            return Half.of(join, leftFilter, rightFilter).stream()
                    .map(half -> new Tap(half.join(), half.filter(), Expression.ONE, leaves.andThen(half.restate())))
                    .toList();
        }
        boolean inner = kind == JoinKind.INNER;
        Expression matches = Expressions.and(List.of(rightFilter, join.condition()));
        Expression passes = inner ? Expressions.and(List.of(leftFilter, matches)) : leftFilter;
        return List.of(new Tap(join.as(kind, inner ? Expression.TRUE : matches), passes, Expression.ONE, leaves));
    }

    private static Expression read(Term.Leaf leaf, Operand operand, Side side, int port) {
        Term own = operand.restate().apply(leaf);
        return own.equals(Terms.TRUE) ? new Port(port, Port.EXTRA).read(Type.BOOLEAN) : side.read.apply(own);
    }

    /** The engine pairs rows by the key, but pairs NULL with NULL too. */
    private static Expression leftToTest(Equality equality, Key key, Side first, Side second) {
        if (!key.parts.contains(equality)) {
            return new Expression.Call(
                    equality.function,
                    List.of(first.read.apply(equality.left), second.read.apply(equality.right)),
                    Type.BOOLEAN);
        }
        if (equality.function == Function.NOT_DISTINCT
                || TermLogic.neverNull(equality.left)
                || TermLogic.neverNull(equality.right)) {
            return Expression.TRUE;
        }
        return Expressions.not(
                new Expression.Call(Function.IS_NULL, List.of(second.read.apply(equality.right)), Type.BOOLEAN));
    }

    private Optional<Equality> equality(Term conjunct) {
        if (conjunct instanceof Term.Call call
                && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT)) {
            return equality(call.function(), call.argument(0), call.argument(1))
                    .or(() -> equality(call.function(), call.argument(1), call.argument(0)));
        }
        return Optional.empty();
    }

    private Optional<Equality> equality(Function function, Term first, Term second) {
        boolean separable = !(first instanceof Term.Literal)
                && !(second instanceof Term.Literal)
                && left.covers(first)
                && right.covers(second)
                && TypeFacts.family(first.type()) == TypeFacts.family(second.type());
        return separable
                ? Optional.of(new Equality(
                        function, left.restate().apply(first), right.restate().apply(second)))
                : Optional.empty();
    }

    /** The key on which the side's own store could be joined, without pairing many rows only to reject them. */
    private Optional<Key> ownKey(Blueprint blueprint, int side, List<Equality> equalities) {
        Operand operand = side == Port.LEFT ? left : right;
        if (operand.rows().instances().size() != 1) {
            return Optional.empty();
        }
        Instance instance = operand.rows().instances().getFirst();
        if (instance.atom() instanceof Atom.Table table) {
            return prefix(instance.key().orElseThrow(), table.primaryKey().size(), side, equalities);
        }
        if (instance.atom() instanceof Atom.Group group) {
            GroupKey key = blueprint.groups(group).key();
            List<Term.Leaf> leaves = key.terms().stream()
                    .map(term -> instance.leaf(new Attribute.Passed(term)))
                    .toList();
            return prefix(leaves, key.partitionWidth(), side, equalities);
        }
        return Optional.empty();
    }

    private static Optional<Key> prefix(
            List<Term.Leaf> storeKey, int partitionWidth, int side, List<Equality> equalities) {
        var parts = new ArrayList<Equality>();
        for (Term.Leaf column : storeKey) {
            Optional<Equality> part = equalities.stream()
                    .filter(equality -> equality.of(side).equals(column))
                    .findFirst();
            if (part.isEmpty()) {
                break;
            }
            parts.add(part.get());
        }
        boolean selective = parts.size() == equalities.size() || (parts.size() == storeKey.size() && !parts.isEmpty());
        return selective && parts.size() >= partitionWidth
                ? Optional.of(new Key(parts, partitionWidth))
                : Optional.empty();
    }

    private Side side(Blueprint blueprint, int side, Key key, boolean asStored) {
        Operand operand = side == Port.LEFT ? left : right;
        if (asStored) {
            Tap tap = blueprint.taps(operand.rows()).getFirst();
            return new Side(tap.input().stores().getFirst(), on(side, tap.filter()), term -> on(side, tap.read(term)));
        }
        List<Term> terms = key.parts.stream().map(part -> part.of(side)).toList();
        List<Term> onRead = blueprint.conditionsLeftOutOfIndex(operand.rows(), terms, key.partitionWidth);
        RowDesign index = blueprint.index(operand.rows().without(onRead), terms, key.partitionWidth);
        java.util.function.Function<Term, Expression> read =
                term -> on(side, index.read(term, blueprint.currentView()));
        return new Side(index.shape().id(), Terms.toExpression(Terms.and(onRead), read::apply), read);
    }

    private static Expression on(int side, Expression expression) {
        return Port.move(expression, port -> new Port(side, port.column()));
    }
}
