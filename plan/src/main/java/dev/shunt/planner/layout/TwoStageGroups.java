package dev.shunt.planner.layout;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Derivation;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Periods;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.layout.Precedent.LiveGroups;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides which groups are added up from many buckets of each. A MIN or MAX keeps all its values where its group is, so otherwise
 * {@code SELECT max(placed_at) FROM orders} would bring a value of every order to one shard. See journal/two-stage-extremes.md.
 *
 * <p>Safety: the first stage is finer groups of the same rows, as a user could have written them. So this decides only cost.
 */
final class TwoStageGroups {
    private static final Set<Type.Kind> SELDOM_EQUAL =
            EnumSet.of(Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ, Type.Kind.DOUBLE);

    private final GroupDesign design;
    private final Atom.Group group;
    private final Precedent precedent;
    private final List<Cell> extremes;
    private final List<LiveGroups> ofSameRows;
    private final List<LiveGroups> ofSameView;

    private TwoStageGroups(GroupDesign design, Precedent precedent) {
        this.design = design;
        this.precedent = precedent;
        group = design.group();
        extremes = design.columns().stream()
                .map(GroupDesign.Column::cell)
                .filter(cell -> !cell.isTotal() && cell.allowsTwoStages())
                .toList();
        ofSameRows = precedent.groupsOf(group.input());
        ofSameView = precedent.groupsServing(design.view());
    }

    /** For groups that were designed in one stage. Empty unless they are sure to be few, as it would double the cost of many. */
    static Optional<Atom.Group> firstStageFor(GroupDesign design, Precedent precedent) {
        Atom.Group group = design.group();
        return design.standsForIndex()
                        || group.finer().isPresent()
                        || !group.keys().stream().allMatch(TwoStageGroups::hasFewValues)
                ? Optional.empty()
                : new TwoStageGroups(design, precedent).firstStage();
    }

    /** Only the same buckets can be patched, so they stay as they are live, or come from a table that an edit is unlikely to drop. */
    private Optional<Atom.Group> firstStage() {
        return Buckets.spellings(group.input()).stream()
                .map(bucket -> Atom.Group.of(
                        group.input(), Lists.concatenate(group.keys(), List.of(bucket)), false, Optional.empty()))
                .max(Comparator.<Atom.Group, Boolean>comparing(first -> precedent.holds(first.id()))
                        .thenComparing(this::viewHasBucketsOf)
                        .thenComparing(this::aggregatesTableOf))
                .filter(this::isWanted);
    }

    /** Live state is kept, patched or rolled up in as many stages as it has. */
    private boolean isWanted(Atom.Group first) {
        List<LiveGroups> holders = ofSameRows.stream()
                .filter(live -> canRollUp(live, group))
                .filter(live ->
                        extremes.stream().anyMatch(cell -> live.columns().contains(cell.id())))
                .toList();
        boolean needsManyValues =
                holders.isEmpty() && extremes.stream().anyMatch(cell -> mayHaveManyValues(cell.argument()));
        if (precedent.holds(group.id())) {
            return needsManyValues
                    || holders.stream().anyMatch(live -> live.id().equals(first.id()));
        }
        if (ofSameView.isEmpty()) {
            return needsManyValues || holders.stream().anyMatch(live -> canRollUp(live, first));
        }
        if (ofSameView.stream().anyMatch(live -> areAlike(live.id(), group.id()))) {
            return ofSameView.stream().anyMatch(live -> areAlike(live.id(), first.id()));
        }
        return !extremes.isEmpty()
                && viewHasBucketsOf(first)
                && (ofSameRows.stream().anyMatch(live -> canRollUp(live, first))
                        || ofSameRows.stream().noneMatch(live -> canRollUp(live, group)));
    }

    private static boolean canRollUp(LiveGroups live, Atom.Group coarser) {
        return coarser.keys().stream()
                .allMatch(key -> Derivation.derive(
                                key,
                                part -> Optional.of(part)
                                        .filter(_ -> live.columns().contains(part.id())))
                        .isPresent());
    }

    private boolean viewHasBucketsOf(Atom.Group first) {
        return ofSameView.stream()
                .flatMap(live -> live.columns().stream())
                .anyMatch(column -> areAlike(column, first.keys().getLast().id()));
    }

    private boolean aggregatesTableOf(Atom.Group first) {
        Instance table = Terms.leaves(first.keys().getLast()).iterator().next().instance();
        return Terms.leaves(extremes.stream().map(Cell::argument).toList()).stream()
                .anyMatch(leaf -> leaf.instance().equals(table));
    }

    private static boolean areAlike(Identity first, Identity second) {
        return first.outline() == second.outline();
    }

    /** Equal values are added up before they are sent, and buckets would only keep them apart. */
    private boolean mayHaveManyValues(Term value) {
        return (SELDOM_EQUAL.contains(value.type().kind()) && !Periods.isPeriod(value) && !servesASum(value))
                || Dependencies.of(group.input(), List.of(value)).fixesRow();
    }

    /** A sum of doubles keeps the extremes of those that are not finite. */
    private static boolean servesASum(Term value) {
        return value instanceof Term.Call call
                && (call.function() == Function.EXACT_NUMERIC
                        || call.arguments().stream().anyMatch(TwoStageGroups::servesASum));
    }

    /** A flag, or a choice among constants. */
    private static boolean hasFewValues(Term term) {
        return term.type().kind() == Type.Kind.BOOLEAN
                || term instanceof Term.Literal
                || (term instanceof Term.Call call && call.arguments().stream().allMatch(TwoStageGroups::hasFewValues));
    }
}
