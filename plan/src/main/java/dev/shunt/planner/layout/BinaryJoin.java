package dev.shunt.planner.layout;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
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
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.layout.Precedent.LiveJoin;
import dev.shunt.planner.wiring.Half;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One join, for which this finds two stores whose matching rows share a shard. A table or groups serves as it is if its
 * key suits; any other side is copied into an index.
 */
final class BinaryJoin {
    /**
     * @param shared leaves that both sides give, and that must be equal
     * @param condition the other conjuncts that decide a match
     * @param filter the conjuncts that apply after an outer join
     */
    record Conjuncts(List<Term> shared, List<Term> condition, List<Term> filter) {}

    /** Each term is over its own side's rows. */
    private record Equality(Function function, Term left, Term right) {
        Term of(int side) {
            return side == Port.LEFT ? left : right;
        }
    }

    private record Key(List<Equality> parts, int partitionWidth) {}

    private record Side(StoreId store, Expression filter, java.util.function.Function<Term, Expression> read) {}

    private final JoinKind kind;
    private final Operand left;
    private final Operand right;
    private final List<Equality> equalities = new ArrayList<>();
    private final List<Term> others = new ArrayList<>();
    private final List<Term> filter;
    private final Key key;
    private final Optional<JoinSpans> spans;
    /** For each side, whether its own store has that key. */
    private final List<Boolean> asStored;

    private final List<Identity> innerIds;

    /** For each side. Null until it is asked for, as it takes proofs. */
    private final Rows[] indexedRows = new Rows[2];

    BinaryJoin(JoinKind kind, Operand left, Operand right, Conjuncts conjuncts, LayoutContext context) {
        this.kind = kind;
        this.left = left;
        this.right = right;
        this.innerIds = List.of(left.rows().innerId(), right.rows().innerId());
        this.filter = conjuncts.filter;
        conjuncts.shared.forEach(
                leaf -> equalities.add(equality(Function.EQUAL, leaf, leaf).orElseThrow()));
        conjuncts.condition.forEach(
                conjunct -> equality(conjunct).ifPresentOrElse(equalities::add, () -> others.add(conjunct)));
        equalities.sort(Comparator.comparing(Equality::left, GroupKey.USUAL_ORDER.thenComparing(Term.ORDER)));
        Optional<Key> leftKey = ownKey(context, Port.LEFT);
        Optional<Key> rightKey = ownKey(context, Port.RIGHT);
        var whole = new Key(
                context.liveOrders().arranged(equalities, left.rows(), Equality::left, right.rows(), Equality::right),
                equalities.size());
        Key plain = leftKey.or(() -> rightKey).orElse(whole);
        List<Boolean> suits = List.of(leftKey.equals(Optional.of(plain)), rightKey.equals(Optional.of(plain)));
        this.spans = JoinSpans.of(others, left, right)
                .filter(_ -> !hasOneRowForAKey(Port.LEFT) && !hasOneRowForAKey(Port.RIGHT))
                .filter(_ -> context.maySeek(new LiveJoin(
                        likeness(Port.LEFT, plain, Optional.empty(), suits),
                        likeness(Port.RIGHT, plain, Optional.empty(), suits))));
        this.key = spans.isPresent() ? whole : plain;
        this.asStored = spans.isPresent() ? List.of(false, false) : suits;
    }

    private boolean hasOneRowForAKey(int side) {
        return Dependencies.isUnique(
                operand(side).rows(),
                equalities.stream().map(equality -> equality.of(side)).toList());
    }

    /** Whether it is a join on a range, which reads only a few of a key's rows. */
    boolean seeks() {
        return spans.isPresent();
    }

    /** The index that a side needs for these columns of the joined rows to be read. Empty if it needs none. */
    Optional<IndexRequest> request(int side, List<Term> columns) {
        if (asStored.get(side)) {
            return Optional.empty();
        }
        var read = new LinkedHashSet<Term>();
        equalities.forEach(equality -> read.add(equality.of(side)));
        for (List<Term> terms : List.of(others, filter, columns)) {
            Terms.leaves(terms).stream()
                    .filter(leaf -> left.supplies().test(leaf) == (side == Port.LEFT))
                    .map(operand(side).restate())
                    .filter(own -> !(own instanceof Term.Literal))
                    .forEach(read::add);
        }
        return Optional.of(new IndexRequest(
                indexedRows(side),
                innerIds.get(side),
                termsOf(side, key, spans),
                key.partitionWidth,
                List.copyOf(read)));
    }

    private static List<Term> termsOf(int side, Key key, Optional<JoinSpans> spans) {
        return Stream.concat(key.parts.stream().map(part -> part.of(side)), spans.map(both -> both.of(side)).stream())
                .toList();
    }

    Rows rows(int side) {
        return operand(side).rows();
    }

    List<Term> key(int side) {
        return key.parts.stream().map(part -> part.of(side)).toList();
    }

    private Rows indexedRows(int side) {
        if (indexedRows[side] == null) {
            indexedRows[side] = withWholeKey(side);
        }
        return indexedRows[side];
    }

    /** Rows whose key is NULL would all lie on one shard. They match nothing, so only a side that keeps such rows needs them. */
    private Rows withWholeKey(int side) {
        Rows rows = operand(side).rows();
        if (kind == JoinKind.FULL || (side == Port.LEFT && (kind == JoinKind.LEFT || kind == JoinKind.ANTI))) {
            return rows;
        }
        List<Term> present = key.parts.stream()
                .filter(part -> part.function == Function.EQUAL)
                .flatMap(part -> TermLogic.conjuncts(Terms.present(part.of(side))).stream())
                .toList();
        return present.isEmpty() ? rows : rows.where(Lists.concatenate(rows.conditions(), present));
    }

    boolean needsNoIndex() {
        return !asStored.contains(false);
    }

    Likeness likeness(int side) {
        return likeness(side, key, spans, asStored);
    }

    private Likeness likeness(int side, Key by, Optional<JoinSpans> then, List<Boolean> isOwnKey) {
        return isOwnKey.get(side)
                ? Likeness.of(operand(side).rows().soleAtom().orElseThrow().id())
                : unfiltered(side, by, then).likeness();
    }

    /** What the index of a side would hold, but for its conditions, which take proofs. Empty if the side needs no index. */
    Optional<IndexedRows> indexedAtMost(int side) {
        return asStored.get(side) ? Optional.empty() : Optional.of(unfiltered(side, key, spans));
    }

    private IndexedRows unfiltered(int side, Key by, Optional<JoinSpans> then) {
        return new IndexedRows(
                innerIds.get(side), IndexRequest.keyId(termsOf(side, by, then), by.partitionWidth), List.of());
    }

    /** {@code indexes} has, for each side that needs one, an index that covers its {@link #request}. */
    List<Tap> taps(Blueprint blueprint, List<Optional<IndexDesign>> indexes) {
        Side first = side(blueprint, Port.LEFT, indexes.get(Port.LEFT));
        Side second = side(blueprint, Port.RIGHT, indexes.get(Port.RIGHT));
        java.util.function.Function<Term.Leaf, Expression> leaves = leaf ->
                left.supplies().test(leaf) ? read(leaf, left, first, Port.LEFT) : read(leaf, right, second, Port.RIGHT);

        var matching = new ArrayList<Expression>();
        spans.ifPresent(both -> matching.add(new Expression.Call(
                Function.SPANS_MEET,
                List.of(first.read.apply(both.left()), second.read.apply(both.right())),
                Type.BOOLEAN)));
        others.forEach(conjunct -> matching.add(Terms.toExpression(conjunct, leaves)));
        equalities.forEach(equality -> matching.add(leftToTest(equality, first, second)));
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
    private Expression leftToTest(Equality equality, Side first, Side second) {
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
    private Optional<Key> ownKey(LayoutContext context, int side) {
        Operand operand = operand(side);
        if (operand.rows().instances().size() != 1) {
            return Optional.empty();
        }
        Instance instance = operand.rows().instances().getFirst();
        if (instance.atom() instanceof Atom.Table table) {
            return prefix(instance.key().orElseThrow(), table.primaryKey().size(), side);
        }
        if (instance.atom() instanceof Atom.Group group) {
            GroupKey stored = context.keyOf(group);
            List<Term.Leaf> leaves = stored.terms().stream()
                    .map(term -> instance.leaf(new Attribute.Passed(term)))
                    .toList();
            return prefix(leaves, stored.partitionWidth(), side);
        }
        return Optional.empty();
    }

    private Optional<Key> prefix(List<Term.Leaf> storeKey, int partitionWidth, int side) {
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

    private Side side(Blueprint blueprint, int side, Optional<IndexDesign> index) {
        Rows rows = operand(side).rows();
        if (index.isEmpty()) {
            Tap tap = blueprint.taps(rows, List.of()).getFirst();
            return new Side(tap.input().stores().getFirst(), on(side, tap.filter()), term -> on(side, tap.read(term)));
        }
        RowDesign store = index.get().store();
        Term onRead = Terms.and(rows.conditionsBeyond(index.get().rows()));
        java.util.function.Function<Term, Expression> read =
                term -> on(side, store.read(term, blueprint.currentView()));
        return new Side(store.shape().id(), Terms.toExpression(onRead, read::apply), read);
    }

    private Operand operand(int side) {
        return side == Port.LEFT ? left : right;
    }

    private static Expression on(int side, Expression expression) {
        return Port.move(expression, port -> new Port(side, port.column()));
    }
}
