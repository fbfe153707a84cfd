package dev.shunt.planner.form;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom.Ranked.Order;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A window as some calls of a {@link WindowStack}. It lies on the store of the window that it reads, if its partitions lie within that store's
 * and it goes by the same order, or by just the reverse. A ROW_NUMBER counts as a window. Terms here are <em>flat</em>: their leaves are those of the lowest window's input, or results of the layers.
 *
 * <pre>
 * LAG(at)          OVER (PARTITION BY line ORDER BY at)            the store, by line and time
 * count(long gaps) OVER (PARTITION BY line ORDER BY at) AS spell   a layer on that
 * FIRST_VALUE(x)   OVER (PARTITION BY line, spell ORDER BY at)     a layer within spell, which never falls along the order
 * </pre>
 *
 * <p>Safety: nothing lies between the two windows, so they have the same rows. Each of the upper one's partitions is a run of neighbours
 * among those, in which they stand in its own order. Where only its tie-breakers differ, no call depends on them.
 *
 * @param within what the window is partitioned by, beyond the store's key
 * @param isReversed whether its order is the reverse of the store's
 */
public record WindowLayer(Atom.Ranked window, Optional<WindowLayer> below, List<Term> within, boolean isReversed) {
    /** Which rankings and stacks are live: {@code exactly}, or {@code alike} but for what a patch can change. */
    public record Live(Predicate<Identity> exactly, Predicate<Identity> alike) {
        public static final Live NONE = new Live(_ -> false, _ -> false);
    }

    /** Empty if it needs a store of the older kind, or has one. */
    public static Optional<WindowLayer> of(Atom.Ranked ranked, Live live) {
        if (!ranked.canBeStacked()) {
            return Optional.empty();
        }
        WindowLayer layer = ranked.rankedInput()
                .flatMap(lower -> of(lower, live))
                .flatMap(lower -> lower.under(ranked))
                .orElseGet(() -> new WindowLayer(ranked, Optional.empty(), List.of(), false));
        return Optional.of(layer).filter(_ -> !layer.yieldsTo(ranked, live));
    }

    /**
     * Whether a ranking that gives the same is to be kept or patched instead. A ROW_NUMBER may be like one of fewer rows, which has a store of its own
     * for that reason, and so a live stack goes first.
     */
    public boolean yieldsTo(Atom.Ranked own, Live live) {
        return live.alike.test(own.id())
                && (!own.isRowNumber() || live.exactly.test(own.id()) || !live.alike.test(storeId()));
    }

    /** The window whose rows are stored. */
    public Atom.Ranked base() {
        return below.map(WindowLayer::base).orElse(window);
    }

    /** What the store holds, whatever is computed from it. */
    public Identity storeId() {
        Atom.Ranked base = base();
        return Atom.Ranked.of(base.input(), base.kind(), base.partition(), base.order())
                .id()
                .and("stack");
    }

    private Optional<WindowLayer> under(Atom.Ranked upper) {
        List<Order> order = upper.order().stream()
                .map(key -> new Order(flat(key.value()), key.descending(), key.nullsFirst()))
                .toList();
        Atom.Ranked.Window calls = upper.asWindow();
        boolean reverses = !isStoredIn(order, calls);
        if (reverses
                && !(isStoredIn(order.stream().map(Order::reversed).toList(), calls)
                        && calls.calls().stream().allMatch(call -> canBeMirrored(call.shape(), order)))) {
            return Optional.empty();
        }
        return runsOf(upper.partition().stream().map(this::flat).toList())
                .map(finer -> new WindowLayer(upper, Optional.of(this), finer, reverses));
    }

    private static boolean canBeMirrored(WindowCall call, List<Order> order) {
        return call.mirrored()
                .filter(mirror ->
                        !mirror.frame().followsUnevenly(order.getFirst().value().type()))
                .isPresent();
    }

    private boolean isStoredIn(List<Order> order, Atom.Ranked.Window calls) {
        List<Order> stored = base().order();
        return order.equals(stored)
                || (calls.calls().stream().noneMatch(call -> call.shape().dependsOnTies())
                        && calls.peerKeys() <= stored.size()
                        && order.subList(0, calls.peerKeys()).equals(stored.subList(0, calls.peerKeys())));
    }

    /** What cuts the store's partitions into those of these keys, if each of those is a run of neighbours. */
    private Optional<List<Term>> runsOf(List<Term> keys) {
        List<Term> stored = base().partition();
        var partition = new ArrayList<Term>();
        var guarded = new HashMap<Term, Term>();
        for (Term key : keys) {
            Optional<SessionKey> session = SessionKey.of(key, this::isCounter)
                    .filter(parts -> TermLogic.neverNull(parts.owner()) || stored.equals(List.of(parts.owner())));
            partition.addAll(
                    session.map(parts -> List.of(parts.owner(), parts.number())).orElse(List.of(key)));
            // The sessions of a NULL all have the same key, so their number alone would part them.
            session.filter(parts -> !TermLogic.neverNull(parts.owner()) && !keys.contains(parts.number()))
                    .ifPresent(parts ->
                            guarded.put(parts.number(), Terms.when(Terms.present(parts.owner()), parts.number())));
        }
        if (guarded.keySet().stream().anyMatch(number -> Collections.frequency(partition, number) > 1)) {
            return Optional.empty();
        }
        List<Term> decisive =
                partition.stream().filter(key -> !guarded.containsKey(key)).toList();
        List<Term> finer = partition.stream()
                .distinct()
                .filter(key -> !(key instanceof Term.Literal) && !stored.contains(key))
                .filter(key -> !isSameThroughout(key, decisive))
                .toList();
        List<Term> given = finer.stream().filter(decisive::contains).toList();
        return partition.containsAll(stored) && finer.stream().allMatch(key -> isMonotonic(key, given))
                ? Optional.of(finer.stream()
                        .map(key -> guarded.getOrDefault(key, key))
                        .toList())
                : Optional.empty();
    }

    /** A window over this one's rows, in the order of the store. */
    public Atom.Ranked toppedBy(List<Term> partition, List<Atom.Ranked.Call> calls) {
        List<Order> order = window.order().stream()
                .map(key -> new Order(Instance.of(window).passedOn(key.value()), key.descending(), key.nullsFirst()))
                .map(key -> isReversed ? key.reversed() : key)
                .toList();
        return Atom.Ranked.of(Rows.of(window), RankKind.ROW_NUMBER, partition, order)
                .with(new Atom.Ranked.Window(window.asWindow().peerKeys(), calls));
    }

    /** Whether a result of the stack cuts its partitions, as the number of a session does. */
    public boolean isBySession() {
        return Terms.leaves(within).stream().anyMatch(leaf -> giving(leaf).isPresent());
    }

    /** One of its calls, for the order of the store. */
    public WindowCall inStoredOrder(WindowCall call) {
        return isReversed ? call.mirrored().orElseThrow() : call;
    }

    /** From a term over this window's rows. */
    public Term flat(Term term) {
        return Terms.replaceLeaves(
                term, leaf -> leaf.attribute() instanceof Attribute.Passed passed ? flatInput(passed.term()) : leaf);
    }

    public Term flatInput(Term term) {
        return below.map(layer -> layer.flat(term)).orElse(term);
    }

    /** The layer that gives a flat leaf, unless it is stored. */
    public Optional<WindowLayer> giving(Term.Leaf leaf) {
        return leaf.instance().atom().id().equals(window.id())
                ? Optional.of(this)
                : below.flatMap(layer -> layer.giving(leaf));
    }

    public Atom.Ranked.Call callOf(Term.Leaf result) {
        return window.asWindow()
                .calls()
                .get(result.attribute() instanceof Attribute.WindowResult own ? own.position() : 0);
    }

    /** The result of a FIRST or a LAST of which a term takes the first value, if it does. */
    public static Optional<Term.Leaf> recordOpenedBy(Term term) {
        return term instanceof Term.Call call
                        && call.function() == Function.ELEMENT
                        && call.argument(0) instanceof Term.Leaf record
                        && record.type().equals(Type.RECORD)
                        && !call.type().equals(Type.RECORD)
                        && isNumber(call.argument(1), number -> number == 1)
                ? Optional.of(record)
                : Optional.empty();
    }

    /** Whether a term over this window's input is known to have one value for all rows of a partition. */
    public boolean isSameInEachPartition(Term value) {
        return isSameThroughout(flatInput(value), within);
    }

    /** Whether it is the first or the last value of a partition which {@code keys} decide, and so tells no more rows apart. */
    private boolean isSameThroughout(Term value, List<Term> keys) {
        return recordOpenedBy(value)
                .flatMap(record -> giving(record)
                        .filter(layer -> keys.containsAll(layer.within))
                        .map(layer -> layer.callOf(record).shape()))
                .filter(call -> call.kind() == WindowCall.Kind.FIRST
                        ? !call.frame().start().isBounded()
                                && call.frame().end().side() != Frame.Side.PRECEDING
                        : !call.frame().end().isBounded()
                                && call.frame().start().side() != Frame.Side.FOLLOWING)
                .isPresent();
    }

    /** Whether a value only rises or only falls along the store's order, among rows that agree in {@code keys}. NULL is at one end. */
    private boolean isMonotonic(Term value, List<Term> keys) {
        if (!base().order().isEmpty() && value.equals(base().order().getFirst().value())) {
            return true;
        }
        if (value instanceof Term.Leaf leaf) {
            return giving(leaf).filter(layer -> layer.runs(leaf, keys)).isPresent();
        }
        if (!(value instanceof Term.Call call)) {
            return false;
        }
        List<Term> varying = call.arguments().stream()
                .filter(argument -> !(argument instanceof Term.Literal))
                .toList();
        return varying.size() == 1
                && (isCount(call, keys)
                        || (keepsOrder(call, varying.getFirst().type()) && isMonotonic(varying.getFirst(), keys)));
    }

    /** Whether it is an integer that is never NULL or negative. */
    private boolean isCounter(Term value) {
        if (value instanceof Term.Leaf leaf) {
            return giving(leaf)
                    .map(layer -> layer.callOf(leaf))
                    .filter(call -> isCount(call) && TermLogic.neverNull(call.argument()))
                    .map(call -> call.shape().frame())
                    .filter(frame -> frame.start().side() != Frame.Side.FOLLOWING
                            && frame.end().side() != Frame.Side.PRECEDING)
                    .isPresent();
        }
        if (!(value instanceof Term.Call call)) {
            return isNumber(value, number -> number >= 0 && number <= Integer.MAX_VALUE);
        }
        return switch (call.function()) {
            case ADD ->
                call.type().equals(Type.BIGINT) && call.arguments().stream().allMatch(this::isCounter);
            case COALESCE ->
                call.arguments().size() == 2
                        && isCounter(call.argument(1))
                        && call.argument(0) instanceof Term.Leaf sum
                        && giving(sum)
                                .filter(layer -> isCount(layer.callOf(sum)))
                                .isPresent();
            default -> false;
        };
    }

    private static boolean isCount(Atom.Ranked.Call call) {
        return call.shape().kind() == WindowCall.Kind.SUM
                && call.shape().type().kind().integral()
                && isNeverNegative(call.argument());
    }

    /** A running count is a sum of ones that is 0 while it has none. */
    private boolean isCount(Term.Call call, List<Term> keys) {
        return call.function() == Function.COALESCE
                && call.arguments().size() == 2
                && call.argument(0) instanceof Term.Leaf sum
                && isNumber(call.argument(1), number -> number == 0)
                && giving(sum)
                        .filter(layer ->
                                layer.callOf(sum).shape().kind() == WindowCall.Kind.SUM && layer.runs(sum, keys))
                        .isPresent();
    }

    /** Whether one of this layer's results is a running extreme, or a running sum of what is never negative. */
    private boolean runs(Term.Leaf result, List<Term> keys) {
        Atom.Ranked.Call call = callOf(result);
        Frame frame = call.shape().frame();
        return keys.containsAll(within)
                && !(frame.start().isBounded() && frame.end().isBounded())
                && switch (call.shape().kind()) {
                    case MIN, MAX -> true;
                    case SUM -> isNeverNegative(call.argument());
                    default -> false;
                };
    }

    private static boolean isNeverNegative(Term value) {
        if (!(value instanceof Term.Call call)) {
            return value instanceof Term.Literal literal
                    && (literal.constant().value() == null || isNumber(literal, number -> number >= 0));
        }
        List<Term> arguments = call.arguments();
        return switch (call.function()) {
            case CASE ->
                IntStream.range(0, arguments.size())
                        .filter(i -> i % 2 == 1 || i == arguments.size() - 1)
                        .allMatch(i -> isNeverNegative(arguments.get(i)));
            case COALESCE -> arguments.stream().allMatch(WindowLayer::isNeverNegative);
            case CAST -> call.argument(0).type().equals(Type.BOOLEAN) || isNeverNegative(call.argument(0));
            default -> false;
        };
    }

    private static boolean isNumber(Term value, DoublePredicate test) {
        return value instanceof Term.Literal literal
                && literal.constant().value() instanceof Number number
                && test.test(number.doubleValue());
    }

    /** Only what cannot fail in the middle of a partition: a number too large for its type is at one end. */
    private static boolean keepsOrder(Term.Call call, Type from) {
        boolean isLocalTime = from.kind() == Type.Kind.DATE || from.kind() == Type.Kind.TIMESTAMP;
        return switch (call.function()) {
            case ADD, SUBTRACT -> from.kind().integral() && call.type().kind().integral();
            case CAST ->
                isLocalTime
                        ? call.type().kind() == Type.Kind.DATE || call.type().kind() == Type.Kind.TIMESTAMP
                        : from.kind().integral() && call.type().kind().integral();
            case DATE_TRUNC -> isLocalTime && call.type().kind() == Type.Kind.TIMESTAMP;
            default -> false;
        };
    }
}
