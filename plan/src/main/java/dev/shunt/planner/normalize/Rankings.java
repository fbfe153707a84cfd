package dev.shunt.planner.normalize;

import dev.shunt.algebra.RankKind;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Atom.Ranked.Order;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.RowKeys;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Substitution;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.WindowLayer;
import dev.shunt.planner.normalize.RankingKeys.Key;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The normal form of ranks, windows, LIMIT and repeated rows. */
final class Rankings {
    private final RankingLayouts layouts;
    private final Predicate<Identity> isStored;

    Rankings(RankingLayouts layouts, Predicate<Identity> isStored) {
        this.layouts = layouts;
        this.isStored = isStored;
    }

    WindowLayer.Live live() {
        return new WindowLayer.Live(isStored, id -> isStored.test(id.outlineAlone()));
    }

    /** Gives the input's columns, then the rank. */
    NormalRelation rank(NormalRelation input, RankKind kind, List<Term> partition, List<Order> order) {
        List<Term> parts =
                partition.stream().filter(key -> !(key instanceof Term.Literal)).toList();
        List<Order> keys = significant(input.rows(), order);
        NormalRelation written = ranked(input, kind, parts, keys);
        return isStored.test(atomOf(written).id())
                ? written
                : beforeLookups(input, kind, parts, keys).orElse(written);
    }

    private NormalRelation ranked(NormalRelation input, RankKind kind, List<Term> partition, List<Order> order) {
        Atom.Ranked atom = kind == RankKind.ROW_NUMBER
                ? besideItsInput(numbered(input, partition, order, List.of()), order)
                : laidOut(input.rows(), kind, partition, order, List.of(), List.of());
        return extended(input, atom, List.of(new Attribute.Rank()));
    }

    /** Up to 0.5 a union had no key. A ranking of that time stays as it is, for as long as it can be kept or patched. */
    private Atom.Ranked numbered(
            NormalRelation input, List<Term> partition, List<Order> order, List<Atom.Ranked.Call> calls) {
        List<Atom.Ranked> options = Stream.of(RowKeys.of(input.rows()), Dependencies.keyOf(input.rows()))
                .distinct()
                .map(key -> laidOut(
                        input.rows(),
                        RankKind.ROW_NUMBER,
                        partition,
                        order,
                        tieBreakers(input, key, partition, order),
                        calls))
                .toList();
        return options.size() == 1
                ? options.getFirst()
                : Stream.concat(
                                options.stream().filter(option -> isStored.test(option.id())),
                                options.stream()
                                        .filter(option ->
                                                isStored.test(option.id().outlineAlone())))
                        .findFirst()
                        .orElse(options.getFirst());
    }

    /** With the partition, the tie-breakers and the calls in the sequences that {@link RankingLayouts} gives. It is a window if it has calls. */
    private Atom.Ranked laidOut(
            Rows input,
            RankKind kind,
            List<Term> partition,
            List<Order> order,
            List<Term> ties,
            List<Atom.Ranked.Call> calls) {
        var written = new RankingKeys(
                keysOf(partition.stream().distinct().toList()),
                keysOf(order.stream().map(Order::value).toList()),
                keysOf(ties),
                calls.stream()
                        .map(call -> Key.ofCall(call.id(), call.shape()))
                        .distinct()
                        .toList());
        List<Atom.Ranked> options = layouts.of(written).stream()
                .map(keys -> {
                    List<Order> last = arranged(ties, keys.ties()).stream()
                            .map(term -> new Order(term, false, false))
                            .toList();
                    var ranked = Atom.Ranked.of(
                            input, kind, arranged(partition, keys.partition()), Lists.concatenate(order, last));
                    return calls.isEmpty()
                            ? ranked
                            : ranked.with(new Atom.Ranked.Window(order.size(), arranged(calls, keys.calls())));
                })
                .toList();
        return options.stream()
                .filter(option -> options.size() > 1 && isStored.test(option.id()))
                .findFirst()
                .orElse(options.getFirst());
    }

    private static List<Key> keysOf(List<Term> terms) {
        return terms.stream().map(term -> Key.ofValue(term.id(), term.type())).toList();
    }

    private static <T extends Identity.Bearer> List<T> arranged(List<T> values, List<Key> sequence) {
        List<Identity> ids = values.stream().map(Identity.Bearer::id).toList();
        return sequence.stream().map(key -> values.get(ids.indexOf(key.id()))).toList();
    }

    private static Atom atomOf(NormalRelation ranked) {
        return ranked.rows().soleAtom().orElseThrow();
    }

    /** A constant orders nothing, and where no value is NULL, it does not matter where NULLs would go. */
    private static List<Order> significant(Rows rows, List<Order> order) {
        return order.stream()
                .filter(key -> !(key.value() instanceof Term.Literal))
                .map(key -> key.nullsFirst() != key.descending() && isNeverNull(key.value(), rows)
                        ? new Order(key.value(), key.descending(), key.descending())
                        : key)
                .toList();
    }

    private static boolean isNeverNull(Term value, Rows rows) {
        return TermLogic.neverNull(value) || TermLogic.implies(Terms.and(rows.conjuncts()), Terms.present(value));
    }

    /**
     * The same, with the lookups that only bring in columns made after the ranking, if that ranking is stored.
     *
     * <p>Safety: a lookup neither drops nor repeats a row, and the order does not use it, so it changes no rank.
     */
    private Optional<NormalRelation> beforeLookups(
            NormalRelation input, RankKind kind, List<Term> partition, List<Order> order) {
        Rows core = input.rows()
                .supplying(Lists.concatenate(
                        partition, order.stream().map(Order::value).toList()));
        List<Instance> lookups = input.rows().instances().stream()
                .filter(each -> !core.instances().contains(each))
                .toList();
        if (lookups.isEmpty()) {
            return Optional.empty();
        }
        List<Term> carried = Stream.concat(
                        Terms.leaves(input.columns()).stream(),
                        lookups.stream().flatMap(lookup -> lookup.anchors().stream()))
                .filter(leaf -> core.instances().contains(leaf.instance()))
                .distinct()
                .map(Term.class::cast)
                .toList();
        NormalRelation ranked = ranked(new NormalRelation(core, carried), kind, partition, order);
        if (!isStored.test(atomOf(ranked).id())) {
            return Optional.empty();
        }
        var leaves = new HashMap<Term.Leaf, Term.Leaf>();
        for (int i = 0; i < carried.size(); i++) {
            leaves.put((Term.Leaf) carried.get(i), (Term.Leaf) ranked.columns().get(i));
        }
        Substitution above = Substitution.exchanging(leaves);
        var canonical = new Canonical(
                Lists.concatenate(
                        ranked.rows().instances(),
                        lookups.stream().map(above::apply).toList()),
                List.of());
        List<Term> columns = Lists.concatenate(
                above.apply(input.columns()), List.of(ranked.columns().getLast()));
        return Optional.of(new NormalRelation(canonical.rows(), canonical.restate(columns)));
    }

    /** Gives the input's columns, then the calls. */
    NormalRelation window(NormalRelation input, List<Term> partition, List<Order> order, List<Atom.Ranked.Call> calls) {
        Atom.Ranked whole = numbered(input, partition, order, calls);
        Atom.Ranked atom = whole.canBeStacked() && !isStored.test(whole.id().outlineAlone())
                ? forAStack(whole, partition, order).with(new Atom.Ranked.Window(order.size(), distinct(calls)))
                : whole;
        List<Identity> stored = atom.window().stream()
                .flatMap(window -> window.calls().stream())
                .map(Atom.Ranked.Call::id)
                .toList();
        return extended(
                input,
                atom,
                calls.stream()
                        .<Attribute>map(call -> new Attribute.WindowResult(
                                stored.indexOf(call.id()), call.shape().type()))
                        .toList());
    }

    /** A stack's store is the same whatever its calls are. */
    private Atom.Ranked forAStack(Atom.Ranked window, List<Term> partition, List<Order> order) {
        List<Term> ties =
                window.order().stream().skip(order.size()).map(Order::value).toList();
        return withTiesOfLower(window, order)
                .map(keys -> Atom.Ranked.of(window.input(), window.kind(), partition, keys))
                .orElseGet(() -> laidOut(window.input(), window.kind(), partition, order, ties, List.of()));
    }

    private Atom.Ranked besideItsInput(Atom.Ranked numbered, List<Order> order) {
        return withTiesOfLower(numbered, order)
                .map(keys -> Atom.Ranked.of(numbered.input(), numbered.kind(), numbered.partition(), keys))
                .filter(matched -> isStored.test(matched.id().outlineAlone())
                        ? !isStored.test(numbered.id())
                        : WindowLayer.of(matched, live())
                                .filter(layer -> layer.below().isPresent() && !layer.yieldsTo(numbered, live()))
                                .isPresent())
                .orElse(numbered);
    }

    /** A window over another in the same order, or in the reverse, breaks ties to match, so that the two can share a store. */
    private static Optional<List<Order>> withTiesOfLower(Atom.Ranked upper, List<Order> written) {
        Set<Term> values = upper.order().stream().map(Order::value).collect(Collectors.toSet());
        return upper.rankedInput().filter(Atom.Ranked::canBeStacked).stream()
                .map(lower -> lower.order().stream()
                        .map(key ->
                                new Order(Instance.of(lower).passedOn(key.value()), key.descending(), key.nullsFirst()))
                        .toList())
                .filter(keys -> keys.size() == upper.order().size()
                        && keys.stream().allMatch(key -> values.contains(key.value())))
                .flatMap(keys ->
                        Stream.of(keys, keys.stream().map(Order::reversed).toList()))
                .filter(keys -> keys.subList(0, written.size()).equals(written))
                .findFirst();
    }

    private static List<Atom.Ranked.Call> distinct(List<Atom.Ranked.Call> calls) {
        var seen = new HashSet<Identity>();
        return calls.stream().filter(call -> seen.add(call.id())).toList();
    }

    /**
     * Gives the input's columns, then the number of the copy. A ranking stores a row once with its count, and numbers the
     * copies as it is read. Each row is a partition of its own, but equal rows without a key share one, and take turns.
     */
    NormalRelation expand(NormalRelation input, Term count) {
        int width = input.columns().size();
        Optional<List<Term>> key = Dependencies.keyOf(input.rows());
        NormalRelation counted = input.with(
                        Lists.concatenate(input.columns(), Lists.concatenate(key.orElse(List.of()), List.of(count))))
                .where(Terms.test(Function.LESS, Terms.ZERO, count));
        NormalRelation repeated = Unions.repeated(counted, counted.columns().getLast());
        List<Term> partition = repeated.columns()
                .subList(key.isPresent() ? width : 0, repeated.columns().size());
        NormalRelation ranked = extended(
                repeated,
                laidOut(repeated.rows(), RankKind.ROW_NUMBER, partition, List.of(), List.of(), List.of()),
                List.of(new Attribute.Rank()));
        Term rank = ranked.columns().getLast();
        Term turn = Terms.call(
                Function.MODULO,
                Type.BIGINT,
                Terms.call(Function.SUBTRACT, Type.BIGINT, rank, Terms.ONE),
                ranked.columns().get(repeated.columns().size() - 1));
        return ranked.with(Lists.concatenate(
                ranked.columns().subList(0, width),
                List.of(key.isPresent() ? rank : Terms.call(Function.ADD, Type.BIGINT, turn, Terms.ONE))));
    }

    private static NormalRelation extended(NormalRelation input, Atom.Ranked atom, List<Attribute> added) {
        Instance instance = Instance.of(atom);
        var columns = new ArrayList<Term>();
        for (Term column : input.columns()) {
            columns.add(instance.passedOn(column));
        }
        added.forEach(attribute -> columns.add(instance.leaf(attribute)));
        return new NormalRelation(Rows.of(atom), columns);
    }

    NormalRelation slice(NormalRelation input, List<Order> order, long offset, OptionalLong limit) {
        NormalRelation ranked = rank(input, RankKind.ROW_NUMBER, List.of(), order);
        Term rank = ranked.columns().getLast();
        var bounds = new ArrayList<Term>();
        if (offset > 0) {
            bounds.add(Terms.test(Function.LESS, Terms.literal(offset, Type.BIGINT), rank));
        }
        if (limit.isPresent() && limit.getAsLong() < Long.MAX_VALUE - offset) {
            bounds.add(
                    Terms.test(Function.LESS_OR_EQUAL, rank, Terms.literal(offset + limit.getAsLong(), Type.BIGINT)));
        }
        return ranked.with(ranked.columns().subList(0, input.columns().size())).where(Terms.and(bounds));
    }

    /**
     * Two stores with one identity must number their rows alike, whichever other columns they hold. So ties are broken
     * by a key, or failing that by every value that the store could come to hold. Those are the leaves beneath the
     * columns, not their formulas: two rows of one day still differ in the time that is stored for it.
     */
    private static List<Term> tieBreakers(
            NormalRelation input, Optional<List<Term>> key, List<Term> partition, List<Order> order) {
        List<Term> given =
                Lists.concatenate(partition, order.stream().map(Order::value).toList());
        Dependencies fixed = Dependencies.of(input.rows(), given);
        return key.orElseGet(() -> List.copyOf(Terms.leaves(input.columns()))).stream()
                .distinct()
                .filter(term -> !given.contains(term) && !fixed.determines(term))
                .toList();
    }
}
