package dev.shunt.planner.layout;

import dev.shunt.algebra.JoinKind;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.PlanningLimit;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Suggests in which order to join some rows, from their normal form and the parts of them that are joined already.
 *
 * <p>Every result but the last is stored, so small ones come first. There are no statistics, but keys tell much: what
 * finds its row of many others is at least as large as each. So the tips of a snowflake are joined first, and the facts
 * last. Filters are ignored, so that changing one leaves the order alone.
 */
final class JoinOrder {
    private enum Cost {
        /** No row finds more than one match. */
        LOOKUP,
        MANY_MATCHES,
        /** A later join brings the rest of the key. What there is of it, such as a tenant, may match nearly every row. */
        PART_OF_A_KEY,
        /** The same, and what there is of the key is its first column, where a tenant usually is. */
        START_OF_A_KEY,
        /** Another join is on the same terms and more, which would be needless if these told much. */
        PART_OF_ANOTHER_JOIN,
        CROSS_PRODUCT
    }

    /** @param widerKeys how many other joins' keys have all of this one's. A tenant alone is a part of the most */
    private record Step(
            Cost cost, long widerKeys, int size, Set<Instance> left, Set<Instance> right, Optional<Instance> attached) {
        /** An aggregate changes whenever any of its rows does, so it should pass through few stores. */
        int derived() {
            return (int) Stream.concat(left.stream(), right.stream())
                    .filter(instance -> !(instance.atom() instanceof Atom.Table))
                    .count();
        }
    }

    /** A guess at the size of a side that is looked up, as a share of the rows that look it up. */
    private static final double LOOKED_UP_SHARE = 0.125;

    private static final int MOST_INSTANCES_TO_CUT = 12;

    private static final int MOST_CUTS = 64;

    /** About what a split keeps for each instance and condition of its rows. */
    private static final long BYTES_OF_A_PART = 400;

    private final Rows rows;
    private final JoinKeys keys;
    private final LayoutContext context;
    private final List<Instance> inner;
    private final List<Instance> attachments;
    /** For each instance, those of which one of its rows meets at most one row. */
    private final Map<Instance, Set<Instance>> reaches = new HashMap<>();

    private final Map<List<Set<Instance>>, Split> lastJoins = new HashMap<>();

    private final Map<Instance, Split> endings = new HashMap<>();

    private final Map<Set<Instance>, Split> innerSplits = new HashMap<>();
    private final Map<Set<Instance>, Operand> operands = new HashMap<>();
    private List<Ending> otherEndings;

    JoinOrder(Rows rows, LayoutContext context) {
        this.rows = rows;
        this.keys = new JoinKeys(rows);
        this.context = context;
        this.inner =
                rows.instances().stream().filter(each -> !each.isAttachment()).toList();
        this.attachments =
                rows.instances().stream().filter(Instance::isAttachment).toList();
        Set<Term.Leaf> tested = Terms.leaves(rows.conditions());
        rows.classes().forEach(tested::addAll);
        inner.forEach(instance -> reaches.put(instance, reachOf(instance, tested)));
    }

    static boolean isJoin(Rows rows) {
        return rows.instances().size() > 1 || rows.instances().stream().anyMatch(Instance::isAttachment);
    }

    /** Whether there may be more joined rows than any one instance has. */
    boolean multiplies() {
        return attachments.stream().anyMatch(each -> attachment(each).multiplies())
                || reaches.values().stream().noneMatch(reach -> reach.size() == inner.size());
    }

    /** The last join of the best order that begins with these disjoint parts. */
    Split lastJoin(List<Set<Instance>> parts) {
        return lastJoins.computeIfAbsent(parts, _ -> {
            var joined = new ArrayList<>(inner.stream()
                    .map(instance -> parts.stream()
                            .filter(part -> part.contains(instance))
                            .findFirst()
                            .orElse(Set.of(instance)))
                    .distinct()
                    .toList());
            if (joined.isEmpty()) {
                joined.add(Set.of());
            }
            var unattached = new ArrayList<>(attachments);
            parts.forEach(unattached::removeAll);
            var joins = new IdentityHashMap<Set<Instance>, Map<Set<Instance>, Step>>();
            Step step;
            do {
                step = takeCheapestStep(joined, unattached, joins);
            } while (joined.size() > 1 || !unattached.isEmpty());
            return step.attached.isPresent() ? endingWith(step.attached.get()) : split(step.left, step.right);
        });
    }

    /** The last joins that are one lookup. They leave the rows as many as they are, so none can be huge. */
    List<Split> lastLookups() {
        return freeLookups().map(this::endingWith).toList();
    }

    Split endingWith(Instance last) {
        return endings.computeIfAbsent(last, _ -> {
            Operand left = leftOfSplit(allBut(List.of(last)));
            Atom.Attachment attachment = attachment(last);
            Operand right = Operand.within(attachment.right(), Attribute.Passed.Side.RIGHT, last);
            var conjuncts = new BinaryJoin.Conjuncts(List.of(), attachment.condition(), conditionsBeyond(left));
            return new Split(new BinaryJoin(attachment.kind(), left, right, conjuncts, context), 1, LOOKED_UP_SHARE);
        });
    }

    /** The lookups on which nothing else hangs. */
    Stream<Instance> freeLookups() {
        return attachments.stream().filter(each -> each.isLookup() && canComeLast(each) && !givesJoinKey(each));
    }

    /** The tests of a formula over the time on a lookup that cannot come last. No store can apply them, so they wait for all joins. */
    List<Term> lastTests() {
        return rows.conditions().stream()
                .filter(JoinOrder::changesEachSecond)
                .filter(condition -> Terms.leaves(condition).stream()
                        .map(Term.Leaf::instance)
                        .anyMatch(instance -> instance.isLookup() && givesJoinKey(instance)))
                .toList();
    }

    /** Whether an equality ties it to an instance that it does not hang on. Without it, those two might be a product. */
    private boolean givesJoinKey(Instance lookup) {
        var near = new HashSet<>(Set.of(lookup));
        lookup.anchors().forEach(anchor -> rows.classOf(anchor).forEach(leaf -> near.add(leaf.instance())));
        return rows.conditions().stream()
                .filter(Terms::isEquality)
                .map(condition -> List.copyOf(Terms.leaves(condition)))
                .anyMatch(leaves -> JoinKeys.holdsOneOf(Set.of(lookup), leaves) && !keys.supplies(near, leaves));
    }

    /** A store can follow a test that only compares its rows with the time. */
    private static boolean changesEachSecond(Term condition) {
        return condition instanceof Term.Call call
                && call.arguments().stream()
                        .anyMatch(side ->
                                Terms.usesClock(side) && !Terms.leaves(side).isEmpty());
    }

    private boolean canComeLast(Instance attachment) {
        return attachments.stream()
                .flatMap(other -> other.anchors().stream())
                .noneMatch(anchor -> anchor.instance().equals(attachment));
    }

    private Set<Instance> allBut(List<Instance> last) {
        var host = new HashSet<>(rows.instances());
        last.forEach(host::remove);
        return host;
    }

    private List<Term> conditionsBeyond(Operand left) {
        return rows.conditions().stream().filter(term -> !left.covers(term)).toList();
    }

    /** A last join that some order could have. */
    record Ending(Set<Instance> left, Set<Instance> right, Supplier<Split> split) {}

    /** The last joins that other orders could have, good or bad, but for the {@link #lastLookups}. */
    List<Split> otherSplits() {
        return otherEndings().stream().map(ending -> ending.split.get()).toList();
    }

    List<Ending> endings() {
        return Stream.concat(freeLookups().map(this::endingIn), otherEndings().stream())
                .toList();
    }

    /** The same inner join, with one attachment on its other side. One that hangs on the join's key may be on either. */
    List<Ending> withOneMoved(Ending ending) {
        var moved = new ArrayList<Ending>();
        for (Instance attachment :
                ending.right.stream().allMatch(Instance::isAttachment) ? List.<Instance>of() : attachments) {
            var left = new HashSet<>(ending.left);
            var right = new HashSet<>(ending.right);
            Set<Instance> to = left.contains(attachment) ? right : left;
            if (canComeLast(attachment) && keys.supplies(to, attachment.anchors())) {
                left.remove(attachment);
                right.remove(attachment);
                to.add(attachment);
                moved.add(between(left, right));
            }
        }
        return moved;
    }

    private Ending between(Set<Instance> left, Set<Instance> right) {
        return new Ending(left, right, () -> split(left, right));
    }

    private Ending endingIn(Instance attachment) {
        return new Ending(allBut(List.of(attachment)), Set.of(attachment), () -> endingWith(attachment));
    }

    private List<Ending> otherEndings() {
        if (otherEndings == null) {
            otherEndings = findOtherEndings();
        }
        return otherEndings;
    }

    private List<Ending> findOtherEndings() {
        var found = new ArrayList<Ending>();
        attachments.stream()
                .filter(last -> !last.isLookup() && canComeLast(last))
                .forEach(last -> found.add(endingIn(last)));
        var seen = new HashSet<Set<Instance>>();
        for (Set<Instance> part : cuts()) {
            var first = new HashSet<>(part);
            var second = new HashSet<>(inner);
            second.removeAll(part);
            attachAll(first, List.of());
            attachAll(second, first);
            if (first.size() + second.size() == rows.instances().size()) {
                Stream.of(List.<Set<Instance>>of(first, second), List.<Set<Instance>>of(second, first))
                        .filter(sides -> seen.add(sides.getFirst()))
                        .forEach(sides -> found.add(between(sides.getFirst(), sides.getLast())));
            }
        }
        return found;
    }

    /** The sets of inner instances that, like the rest of them, need no more cross products than the whole does. */
    private List<Set<Instance>> cuts() {
        if (inner.size() > MOST_INSTANCES_TO_CUT) {
            return List.of();
        }
        var graph = new JoinGraph(inner, (one, other) -> connected(Set.of(one), Set.of(other)));
        return graph.cuts().limit(MOST_CUTS).toList();
    }

    /** Adds every attachment that can hang on the host, but for those taken. */
    private void attachAll(Set<Instance> host, Collection<Instance> taken) {
        int before;
        do {
            before = host.size();
            attachments.stream()
                    .filter(each -> !taken.contains(each) && keys.supplies(host, each.anchors()))
                    .forEach(host::add);
        } while (host.size() > before);
    }

    private Operand leftOfSplit(Set<Instance> side) {
        PlanningLimit.keep(
                BYTES_OF_A_PART * (rows.instances().size() + rows.conditions().size()));
        return part(side);
    }

    /** Each cut is tried both ways round. */
    private Operand part(Set<Instance> side) {
        return operands.computeIfAbsent(side, _ -> Operand.part(rows, side));
    }

    private Split split(Set<Instance> first, Set<Instance> second) {
        return innerSplits.computeIfAbsent(first, _ -> {
            Operand left = leftOfSplit(first);
            Operand right = part(second);
            List<Term> shared = rows.classes().stream()
                    .<Term>map(List::getFirst)
                    .filter(leaf -> left.covers(leaf) && right.covers(leaf))
                    .toList();
            var conjuncts = new BinaryJoin.Conjuncts(
                    shared,
                    conditionsBeyond(left).stream()
                            .filter(term -> !right.covers(term))
                            .toList(),
                    List.of());
            return new Split(
                    new BinaryJoin(JoinKind.INNER, left, right, conjuncts, context), share(first), share(second));
        });
    }

    private double share(Set<Instance> side) {
        return reach(side).size() == inner.size() ? 1 : LOOKED_UP_SHARE;
    }

    private static Atom.Attachment attachment(Instance instance) {
        return (Atom.Attachment) instance.atom();
    }

    private Set<Instance> reachOf(Instance instance, Set<Term.Leaf> tested) {
        var own = new ArrayList<Term.Leaf>(instance.key().orElse(List.of()));
        tested.stream().filter(leaf -> leaf.instance().equals(instance)).forEach(own::add);
        Dependencies fixed = Dependencies.of(rows, own);
        return rows.instances().stream()
                .filter(other -> other.equals(instance) || (!other.isAttachment() && fixed.fixes(other)))
                .collect(Collectors.toSet());
    }

    /**
     * Candidates are listed in canonical order, and the first of the cheapest wins. Most outlive a step, so {@code joins} keeps
     * them, by the left side and then the right.
     */
    private Step takeCheapestStep(
            List<Set<Instance>> joined,
            List<Instance> unattached,
            IdentityHashMap<Set<Instance>, Map<Set<Instance>, Step>> joins) {
        var steps = new ArrayList<Step>();
        for (Set<Instance> left : joined) {
            Map<Set<Instance>, Step> known = joins.computeIfAbsent(left, _ -> new IdentityHashMap<>());
            joined.stream()
                    .filter(right -> !right.equals(left))
                    .forEach(right -> steps.add(known.computeIfAbsent(right, _ -> join(left, right))));
        }
        for (Set<Instance> host : joined) {
            unattached.stream()
                    .filter(instance -> keys.supplies(host, instance.anchors()))
                    .forEach(instance -> steps.add(attach(host, instance)));
        }
        Step step = steps.stream()
                .min(Comparator.comparing(Step::cost)
                        .thenComparingLong(Step::widerKeys)
                        .thenComparingInt(Step::size)
                        .thenComparingInt(Step::derived)
                        .thenComparingInt(this::tablesBeneath)
                        .thenComparingInt(each -> -reach(each.right).size()))
                .orElseThrow();
        var result = new HashSet<>(step.left);
        result.addAll(step.right);
        joined.set(joined.indexOf(step.left), result);
        step.attached.ifPresentOrElse(unattached::remove, () -> joined.remove(step.right));
        return step;
    }

    private Step join(Set<Instance> left, Set<Instance> right) {
        Set<Instance> reach = reach(left);
        reach.addAll(reach(right));
        Cost cost = cost(left, right);
        long widerKeys = cost == Cost.PART_OF_ANOTHER_JOIN
                ? Math.max(keys.countWider(keys.of(left, right)), keys.countWider(keys.of(right, left)))
                : 0;
        return new Step(cost, widerKeys, reach.size(), left, right, Optional.empty());
    }

    private Cost cost(Set<Instance> left, Set<Instance> right) {
        if (!connected(left, right)) {
            return Cost.CROSS_PRODUCT;
        }
        if (Dependencies.findsOneRow(rows, left, right)) {
            return Cost.LOOKUP;
        }
        return Collections.max(List.of(costOfFinding(left, right), costOfFinding(right, left)));
    }

    private Cost costOfFinding(Set<Instance> side, Set<Instance> joined) {
        Set<Term> key = keys.of(side, joined);
        if (keys.countWider(key) > 0) {
            return Cost.PART_OF_ANOTHER_JOIN;
        }
        if (!awaitsKey(side, joined)) {
            return Cost.MANY_MATCHES;
        }
        return keys.isFirstColumn(key, side) ? Cost.START_OF_A_KEY : Cost.PART_OF_A_KEY;
    }

    /** Whether all other instances would give the keys of the side's tables and groups, though these do not. */
    private boolean awaitsKey(Set<Instance> side, Set<Instance> joined) {
        return side.stream()
                        .allMatch(instance -> instance.isAttachment()
                                || instance.atom() instanceof Atom.Table
                                || instance.atom() instanceof Atom.Group)
                && !Dependencies.findsOneRow(rows, joined, side)
                && Dependencies.findsOneRow(rows, allBut(List.copyOf(side)), side);
    }

    private Step attach(Set<Instance> host, Instance instance) {
        Cost cost = instance.anchors().isEmpty()
                ? Cost.CROSS_PRODUCT
                : attachment(instance).multiplies() ? Cost.MANY_MATCHES : Cost.LOOKUP;
        return new Step(cost, 0, reach(host).size(), host, Set.of(instance), Optional.of(instance));
    }

    /** The more tables a side is made of, the likelier a write or an edit is to change it, so the later it comes. */
    private int tablesBeneath(Step step) {
        return Stream.concat(step.left.stream(), step.right.stream())
                .mapToInt(instance -> context.tablesBeneath(instance.atom()).size())
                .sum();
    }

    static List<Rows> inputsOf(Atom atom) {
        return switch (atom) {
            case Atom.Table _, Atom.Self _ -> List.of();
            case Atom.Group group -> List.of(group.input());
            case Atom.Union union ->
                union.branches().stream().map(Atom.Union.Branch::rows).toList();
            case Atom.Ranked ranked -> List.of(ranked.input());
            case Atom.Attachment attachment -> List.of(attachment.right());
            case Atom.Full full -> List.of(full.left(), full.right());
            case Atom.Sealed sealed -> List.of(sealed.input());
        };
    }

    private Set<Instance> reach(Set<Instance> instances) {
        var reach = new HashSet<Instance>();
        instances.forEach(instance -> reach.addAll(reaches.getOrDefault(instance, Set.of())));
        return reach;
    }

    private boolean connected(Set<Instance> left, Set<Instance> right) {
        return !keys.of(left, right).isEmpty();
    }
}
