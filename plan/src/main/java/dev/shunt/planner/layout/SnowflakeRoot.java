package dev.shunt.planner.layout;

import dev.shunt.expression.Expression;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.layout.Snowflake.Binding;
import dev.shunt.planner.layout.Snowflake.Step;
import dev.shunt.planner.layout.Snowflake.Target;
import dev.shunt.planner.wiring.Port;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The scans whose sum is the root of a {@link Snowflake}. A table or groups serves as it is, and so does each branch of a union
 * of those. So does a stack whose partitions are the one key that its rows look up. Any other rows are copied into an index.
 *
 * @param tested the snowflake's conditions that the scans' rows have passed
 * @param keys the terms that an index or a stack has as columns of its key
 */
record SnowflakeRoot(List<Tap> taps, Predicate<Term> tested, Map<Term, Expression> keys, boolean isStack) {
    static SnowflakeRoot of(Blueprint blueprint, Snowflake snowflake, List<Term> read) {
        Instance root = snowflake.root();
        List<Term> own = Terms.leaves(read).stream()
                .filter(leaf -> leaf.instance().equals(root))
                .<Term>map(leaf -> leaf)
                .toList();

        List<Step> first = snowflake.steps().stream()
                .filter(step -> step.host().equals(root))
                .toList();
        List<Term> given = first.stream()
                .flatMap(step -> step.key().stream())
                .map(Binding::given)
                .distinct()
                .toList();
        List<Term> key = ownKey(root, given)
                .filter(even -> first.isEmpty() || !allGoBy(given, first) || !blueprint.moves(root, given, even))
                .orElse(given);
        boolean hasOneKey = allGoBy(key, first);
        boolean moves = hasOneKey
                && !key.isEmpty()
                && root.atom() instanceof Atom.Table table
                && !key.containsAll(root.key().orElseThrow())
                && blueprint.moves(table, key);
        if (isScanned(root) && !moves) {
            return new SnowflakeRoot(blueprint.taps(Rows.of(root.atom()), own), _ -> false, Map.of(), false);
        }
        Operand operand = Operand.part(snowflake.rows(), Set.of(root));
        if (!given.isEmpty()
                && allGoBy(given, first)
                && first.stream().allMatch(step -> partitionWidth(step, blueprint) == given.size())
                && !keepsFirstRows(operand.rows())
                && blueprint.isStackedBy(root, given)) {
            return new SnowflakeRoot(
                    blueprint.taps(Rows.of(root.atom()), own), _ -> false, columnsOf(given, given), true);
        }
        List<Term> stored = hasOneKey ? key : blueprint.liveOrders().arranged(key, operand.rows(), operand.restate());
        IndexDesign index = blueprint
                .joins()
                .index(new IndexRequest(
                        operand.rows(),
                        operand.rows().innerId(),
                        stored.stream().map(operand.restate()).toList(),
                        hasOneKey ? partitionWidth(first.getFirst(), blueprint) : key.size(),
                        own.stream().map(operand.restate()).toList()));
        return new SnowflakeRoot(
                List.of(blueprint.scan(index, operand)), operand::covers, columnsOf(key, stored), false);
    }

    private static Map<Term, Expression> columnsOf(List<Term> key, List<Term> stored) {
        return key.stream()
                .collect(Collectors.toMap(
                        term -> term, term -> new Port(Port.LEFT, stored.indexOf(term)).read(term.type())));
    }

    /** As of each session. An index holds only those, and a write then renumbers no others. */
    private static boolean keepsFirstRows(Rows rows) {
        return RankBounds.onAStack(rows, rows.instances().getFirst()).isPresent();
    }

    private static boolean allGoBy(List<Term> key, List<Step> lookups) {
        return lookups.stream()
                .allMatch(
                        step -> step.key().stream().map(Binding::given).toList().equals(key));
    }

    static boolean isScanned(Instance instance) {
        return Snowflake.isStored(instance)
                || (instance.atom() instanceof Atom.Union union
                        && !union.branches().isEmpty()
                        && union.branches().stream()
                                .map(branch -> branch.rows().instances())
                                .allMatch(instances -> instances.size() == 1 && isScanned(instances.getFirst())));
    }

    /**
     * Ranked rows may be as many as the facts, and are then spread evenly by their own key. They go to what they look up only
     * if that is no less even than their partitions, or than those of a window over them, and if they look up by no other key.
     * Referrers lead from that to the key that spreads the facts, and so one changed row would read all facts of a busy one.
     */
    private static Optional<List<Term>> ownKey(Instance root, List<Term> given) {
        return root.atom() instanceof Atom.Ranked ranked
                        && !ranked.partition().stream()
                                .allMatch(term -> given.contains(root.leaf(new Attribute.Passed(term))))
                ? root.key().map(List::copyOf)
                : Optional.empty();
    }

    private static int partitionWidth(Step step, Blueprint blueprint) {
        Optional<Atom> atom = switch (step.target()) {
            case Target.OwnStore _ -> Optional.of(step.instance().atom());
            case Target.Nested(Snowflake right) -> Optional.of(right.root().atom());
            case Target.Counted(Atom.Group group) -> Optional.of(group);
            case Target.Indexed _ -> Optional.empty();
        };
        return atom.orElse(null) instanceof Atom.Group group
                ? blueprint.keyOf(group).partitionWidth()
                : step.key().size();
    }
}
