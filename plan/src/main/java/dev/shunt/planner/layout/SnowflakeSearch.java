package dev.shunt.planner.layout;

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
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.layout.LiveRoots.Origin;
import dev.shunt.planner.layout.LiveRoots.Pair;
import dev.shunt.planner.layout.Snowflake.Binding;
import dev.shunt.planner.layout.Snowflake.Step;
import dev.shunt.planner.layout.Snowflake.Target;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the {@link Snowflake} of some rows, from their normal form. What is live only decides between roots that are equally good.
 *
 * <p>There is none if some join can give a row several partners, or takes its key from several stores.
 */
final class SnowflakeSearch {
    /** Two versions of an edge must fit into one input, with a few copies for each lookup. */
    private static final int MOST_LOOKUPS = 48;

    private final LayoutContext context;
    private final Map<Identity, Optional<Snowflake>> found;

    private final LookupPolicy policy;
    private final Precedent precedent;
    private final Supplier<String> view;
    private final Map<Identity, Boolean> followsClock = new HashMap<>();

    /** By the rows that are being searched and one of their instances, which is tried from each root and host. */
    private final Map<Identity, Operand> alone = new HashMap<>();

    SnowflakeSearch(
            LayoutContext context,
            LookupPolicy policy,
            Precedent precedent,
            Supplier<String> view,
            Map<Identity, Optional<Snowflake>> found) {
        this.found = found;
        this.precedent = precedent;
        this.view = view;
        this.policy = policy;
        this.context = context;
    }

    /** A cache, which attempts at one blueprint share. */
    Map<Identity, Optional<Snowflake>> found() {
        return found;
    }

    /** Where joins are one to one, several instances could be the root. A table is the least likely to be replaced by an edit. */
    Optional<Snowflake> of(Rows rows) {
        alone.clear();
        return found.computeIfAbsent(
                rows.id(),
                _ -> rows.instances().stream()
                        .filter(instance -> policy.allowsLookups()
                                && !instance.isAttachment()
                                && rows.instances().size() <= MOST_LOOKUPS)
                        .filter(root -> !passesOnlyFailures(root, rows) && !joinsClock(rows))
                        .flatMap(root -> from(root, rows, true).stream())
                        .filter(snowflake -> snowflake.lookups() <= MOST_LOOKUPS)
                        .min(Comparator.comparingInt(Snowflake::stores)
                                .thenComparing(snowflake -> !Snowflake.isStored(snowflake.root()))
                                .thenComparing(snowflake -> !(snowflake.root().atom() instanceof Atom.Table))
                                .thenComparing(snowflake -> !isJoinedIn(precedent.rootsBehind(view.get()), snowflake))
                                .thenComparing(snowflake -> !isJoinedIn(precedent.roots(), snowflake))
                                .thenComparing(snowflake -> !precedent
                                        .rootsBehind(view.get())
                                        .hasRoot(Origin.of(snowflake.root().atom())))));
    }

    private static boolean isJoinedIn(LiveRoots live, Snowflake snowflake) {
        Origin root = Origin.of(snowflake.root().atom());
        return snowflake.steps().stream()
                .map(Step::instance)
                .anyMatch(other -> !other.isAttachment() && live.hasLookup(new Pair(root, Origin.of(other.atom()))));
    }

    /** The time changes every second, for whole periods of rows. An index has those together, and equal ones only once. */
    private boolean joinsClock(Rows rows) {
        return policy.clock().isPresent()
                && rows.instances().stream()
                        .map(Instance::atom)
                        .anyMatch(atom -> atom instanceof Atom.Attachment attachment
                                ? joinsClock(attachment.right())
                                : atom instanceof Atom.Sealed && followsClock(atom));
    }

    private boolean followsClock(Atom atom) {
        Boolean known = followsClock.get(atom.id());
        if (known == null) {
            known = (atom instanceof Atom.Table table && policy.clock().equals(Optional.of(table.store())))
                    || JoinOrder.inputsOf(atom).stream()
                            .flatMap(input -> input.instances().stream())
                            .anyMatch(instance -> followsClock(instance.atom()));
            followsClock.put(atom.id(), known);
        }
        return known;
    }

    /** Such rows are hardly ever there, so an index of them costs nothing, where demand and referrers would cover all the others. */
    private static boolean passesOnlyFailures(Instance root, Rows rows) {
        return rows.conditions().stream()
                .anyMatch(condition -> condition instanceof Term.Call not
                        && not.function() == Function.NOT
                        && not.argument(0) instanceof Term.Call test
                        && test.function() == Function.IS_NULL
                        && test.argument(0) instanceof Term.Call failure
                        && failure.function() == Function.FAILURE_OF
                        && over(root, failure, rows).isPresent());
    }

    /** Breadth first, so that each instance is looked up from as near the root as it can be. */
    private Optional<Snowflake> from(Instance root, Rows rows, boolean outermost) {
        var snowflake = new Snowflake(rows, root, new ArrayList<>());
        var missing = new ArrayList<>(rows.instances());
        missing.remove(root);
        var hosts = new ArrayDeque<>(List.of(root));
        while (!hosts.isEmpty() && !missing.isEmpty()) {
            Instance next = hosts.remove();
            var host = new Host(snowflake, next, outermost && next.equals(root));
            for (Instance instance : List.copyOf(missing)) {
                (instance.isAttachment() ? attached(instance, host) : joined(instance, host)).ifPresent(step -> {
                    snowflake.steps().add(step);
                    missing.remove(instance);
                    hosts.add(instance);
                });
            }
        }
        return Optional.of(snowflake).filter(_ -> missing.isEmpty());
    }

    /** @param alwaysThere whether it is not itself looked up, so that a key need not be NULL without it */
    private record Host(Snowflake snowflake, Instance instance, boolean alwaysThere) {
        /** The term over this instance's leaves, if one store has them all. */
        Optional<Term> give(Term term) {
            return over(instance, term, snowflake.rows())
                    .filter(own -> alwaysThere || isNullWithoutRow(own))
                    .filter(own -> isInOneStore(List.of(own)));
        }

        boolean isInOneStore(List<Term> terms) {
            return Terms.leaves(terms).stream()
                            .map(snowflake::placeOf)
                            .distinct()
                            .count()
                    <= 1;
        }

        boolean canGive(List<Binding> key) {
            return isInOneStore(key.stream().map(Binding::given).toList());
        }
    }

    private Optional<Step> joined(Instance instance, Host host) {
        Rows rows = host.snowflake.rows();
        var bindings = new ArrayList<Binding>();
        for (List<Term.Leaf> members : rows.classes()) {
            members.stream()
                    .filter(member -> member.instance().equals(instance))
                    .forEach(own ->
                            host.give(own).ifPresent(given -> bindings.add(new Binding(given, own, Optional.empty()))));
        }
        rows.conditions()
                .forEach(conjunct -> binding(conjunct, host, term -> over(instance, term, rows))
                        .ifPresent(bindings::add));
        Optional<List<Binding>> ownKey = keyOf(instance, bindings, Term::equals).filter(host::canGive);
        if (ownKey.isPresent()) {
            return Optional.of(new Step(instance, host.instance, ownKey.get(), new Target.OwnStore()));
        }
        if (!host.canGive(bindings) || (bindings.isEmpty() && isTiedToOthers(instance, rows))) {
            return Optional.empty();
        }
        Operand operand =
                alone.computeIfAbsent(rows.id().and(instance.id()), _ -> Operand.part(rows, Set.of(instance)));
        List<Term> key =
                bindings.stream().map(Binding::own).map(operand.restate()).toList();
        // Only a rank may be fixed by a constant. A filter on any other column may come or go, and is not to move the
        // root.
        Rows candidates = instance.atom() instanceof Atom.Ranked
                ? operand.rows()
                : operand.rows().keeping(_ -> false);
        return Dependencies.isUnique(candidates, key)
                ? Optional.of(new Step(
                        instance,
                        host.instance,
                        context.liveOrders()
                                .arranged(
                                        inUsualOrder(bindings),
                                        operand.rows(),
                                        binding -> operand.restate().apply(binding.own())),
                        new Target.Indexed(operand)))
                : Optional.empty();
    }

    private static boolean isTiedToOthers(Instance instance, Rows rows) {
        return rows.classes().stream().anyMatch(members -> JoinKeys.holdsOneOf(Set.of(instance), members));
    }

    private Optional<Step> attached(Instance instance, Host host) {
        var attachment = (Atom.Attachment) instance.atom();
        Rows right = attachment.right();
        Operand operand = Operand.within(right, Attribute.Passed.Side.RIGHT, instance);
        List<Binding> bindings =
                inUsualOrder(attachment.condition().stream()
                        .flatMap(conjunct -> binding(
                                conjunct,
                                host,
                                term -> Optional.of(term)
                                        .filter(operand::covers)
                                        .map(operand.restate()))
                                .stream())
                        .toList());
        BiPredicate<Term, Term.Leaf> equal = (own, column) ->
                own instanceof Term.Leaf leaf && right.classOf(leaf).contains(column);
        Optional<Step> nested = right.instances().stream()
                .sorted(Comparator.comparing(root -> !(root.atom() instanceof Atom.Table)))
                .flatMap(root -> keyOf(root, bindings, equal)
                        .filter(host::canGive)
                        .flatMap(key -> from(root, right, false)
                                .map(inner -> new Step(instance, host.instance, key, new Target.Nested(inner))))
                        .stream())
                .findFirst();
        if (nested.isPresent() || !host.canGive(bindings)) {
            return nested;
        }
        List<Binding> arranged = context.liveOrders().arranged(bindings, right, Binding::own);
        List<Term> key = arranged.stream().map(Binding::own).toList();
        if (Dependencies.isUnique(right, key)) {
            return Optional.of(new Step(instance, host.instance, arranged, new Target.Indexed(operand)));
        }
        List<Term> stated =
                bindings.stream().flatMap(binding -> binding.stated().stream()).toList();
        boolean testsOnlyKey = attachment.condition().stream()
                .allMatch(conjunct -> stated.contains(conjunct)
                        || Terms.leaves(conjunct).stream().noneMatch(operand.supplies()));
        return !attachment.kind().keepsRightColumns()
                        && testsOnlyKey
                        && Set.copyOf(key).size() == key.size()
                ? Optional.of(counted(instance, host, arranged, Atom.Group.of(right, key, false, Optional.empty())))
                : Optional.empty();
    }

    private Step counted(Instance instance, Host host, List<Binding> bindings, Atom.Group group) {
        List<Binding> key = context.keyOf(group).terms().stream()
                .map(term -> bindings.get(group.keys().indexOf(term)))
                .toList();
        return new Step(instance, host.instance, key, new Target.Counted(group));
    }

    private static List<Binding> inUsualOrder(List<Binding> bindings) {
        return bindings.stream()
                .sorted(Comparator.comparing(Binding::own, GroupKey.USUAL_ORDER.thenComparing(Term.ORDER)))
                .toList();
    }

    /** A binding for each column of the key of a table or groups, in the order in which that is stored. */
    private Optional<List<Binding>> keyOf(
            Instance instance, List<Binding> bindings, BiPredicate<Term, Term.Leaf> equal) {
        Optional<List<Term.Leaf>> columns = switch (instance.atom()) {
            case Atom.Table _ -> instance.key();
            case Atom.Group group ->
                Optional.of(context.keyOf(group).terms().stream()
                        .map(term -> instance.leaf(new Attribute.Passed(term)))
                        .toList());
            case Atom _ -> Optional.empty();
        };
        return columns.map(all -> all.stream()
                        .flatMap(column -> bindings.stream()
                                .filter(binding -> equal.test(binding.own(), column))
                                .limit(1))
                        .toList())
                .filter(key -> key.size() == columns.orElseThrow().size());
    }

    /** A lookup finds nothing for NULL, so IS NOT DISTINCT FROM will do only if one side is never that. */
    private static Optional<Binding> binding(
            Term conjunct, Host host, java.util.function.Function<Term, Optional<Term>> own) {
        if (!(conjunct instanceof Term.Call call)
                || !Terms.isEquality(call)
                || TypeFacts.family(call.argument(0).type())
                        != TypeFacts.family(call.argument(1).type())
                || call.arguments().stream().anyMatch(side -> Terms.leaves(side).isEmpty())
                || (call.function() == Function.NOT_DISTINCT
                        && call.arguments().stream().noneMatch(TermLogic::neverNull))) {
            return Optional.empty();
        }
        return Stream.of(call.arguments(), call.arguments().reversed())
                .flatMap(sides -> own
                        .apply(sides.getFirst())
                        .flatMap(term -> host.give(sides.getLast())
                                .map(given -> new Binding(given, term, Optional.of(conjunct))))
                        .stream())
                .findFirst();
    }

    /** The term with a leaf of the instance in place of each of its own, if each equals one. */
    private static Optional<Term> over(Instance instance, Term term, Rows rows) {
        if (term instanceof Term.Leaf leaf) {
            return memberOf(instance, rows.classOf(leaf));
        }
        var members = new HashMap<Term.Leaf, Term>();
        for (Term.Leaf leaf : Terms.leaves(term)) {
            Optional<Term> member = memberOf(instance, rows.classOf(leaf));
            if (member.isEmpty()) {
                return Optional.empty();
            }
            members.put(leaf, member.get());
        }
        return Optional.of(Terms.replaceLeaves(term, members::get));
    }

    private static Optional<Term> memberOf(Instance instance, List<Term.Leaf> equals) {
        for (Term.Leaf leaf : equals) {
            if (leaf.instance().equals(instance)) {
                return Optional.of(leaf);
            }
        }
        return Optional.empty();
    }

    private static boolean isNullWithoutRow(Term term) {
        return Terms.leaves(term).stream().noneMatch(SnowflakeSearch::saysWhetherMatched)
                && Port.isNullWithoutRow(Terms.toExpression(term, leaf -> new Expression.Column(0, leaf.type())));
    }

    private static boolean saysWhetherMatched(Term.Leaf leaf) {
        return leaf.instance().isAttachment()
                && !(((Attribute.Passed) leaf.attribute()).term() instanceof Term.Leaf inner
                        && !saysWhetherMatched(inner));
    }
}
