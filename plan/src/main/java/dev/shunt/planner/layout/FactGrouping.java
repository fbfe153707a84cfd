package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.value.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Decides which groups are fed from {@link GroupedFacts}. Deduplicated or windowed facts must be copied into an index before they can look
 * anything up. Their groups are never more than they, and can do that as they are. See journal/groups-before-lookups.md.
 *
 * @param key the layout of the facts' groups, if it is to differ from the usual one
 */
record FactGrouping(GroupedFacts grouped, Optional<GroupKey> key) {
    /** For groups that were designed as they are written. */
    static Optional<FactGrouping> of(GroupDesign design, Blueprint blueprint, Precedent precedent) {
        Atom.Group group = design.group();
        if (design.standsForIndex()
                || design.secondStage().isPresent()
                || group.finer().isPresent()
                || !JoinOrder.isJoin(group.input())) {
            return Optional.empty();
        }
        return blueprint
                .snowflake(group.input())
                .filter(snowflake -> !SnowflakeRoot.isScanned(snowflake.root()))
                .flatMap(snowflake -> GroupedFacts.of(group, snowflake.root())
                        .filter(grouped -> isWanted(design, grouped, blueprint, precedent))
                        .map(grouped ->
                                new FactGrouping(grouped, besideALookup(design, grouped, snowflake, blueprint))));
    }

    /** Live groups are kept or patched in the way that they are fed. New ones gain only if nothing else needs the index. */
    private static boolean isWanted(
            GroupDesign design, GroupedFacts grouped, Blueprint blueprint, Precedent precedent) {
        Identity group = design.id();
        String view = precedent.ownerOf(group).orElse(design.view());
        Identity early = grouped.early().id();
        List<Identity> live = precedent.groupsServing(view).stream()
                .map(Precedent.LiveGroups::id)
                .toList();
        // An outline leaves lookups out, so the two may have the same one.
        Predicate<Identity> isLikeEarly = id -> id.outline() == early.outline() && id.fringe() == early.fringe();
        if (precedent.holds(group) || live.stream().anyMatch(id -> id.outline() == group.outline())) {
            return live.stream().anyMatch(isLikeEarly)
                    && live.stream().filter(isLikeEarly.negate()).anyMatch(id -> id.outline() == group.outline());
        }
        Instance facts = grouped.facts();
        return !blueprint.showsJoined(facts)
                && precedent
                        .keysOfIndexes(Rows.of(facts.atom()).innerId().outline())
                        .isEmpty()
                && design.columns().stream()
                        .map(GroupDesign.Column::cell)
                        .allMatch(
                                cell -> grouped.feed(cell, design.key().terms()).isPresent()
                                        || grouped.ofLevel(cell).isPresent());
    }

    /** For the groups, and for those behind their DISTINCTs that can share the facts' groups. */
    Map<Identity, FactGrouping> withLevels(GroupDesign design) {
        var all = new HashMap<>(Map.of(design.id(), this));
        for (GroupDesign.Column column : design.columns()) {
            grouped.ofLevel(column.cell())
                    .ifPresent(
                            level -> all.put(column.cell().levels().getFirst().id(), new FactGrouping(level, key)));
        }
        return all;
    }

    /**
     * Spreads the groups as a store that they look up is spread, which spares the copies and the referrers. The key must be known to have many values: the
     * view counts those, or some window is spread by it anyway.
     */
    private static Optional<GroupKey> besideALookup(
            GroupDesign design, GroupedFacts grouped, Snowflake snowflake, Blueprint blueprint) {
        List<Term> keys = grouped.early().keys();
        return snowflake.steps().stream()
                .filter(step -> step.key().size() == 1)
                .map(step -> step.key().getFirst().given())
                .filter(keys::contains)
                .filter(given -> isCounted(given, design)
                        || blueprint.isRankedBy(grouped.facts().atom(), List.of(given)))
                .findFirst()
                .map(given -> new GroupKey(
                        Lists.concatenate(
                                List.of(given),
                                GroupKey.choose(keys).terms().stream()
                                        .filter(key -> !key.equals(given))
                                        .toList()),
                        1));
    }

    private static boolean isCounted(Term value, GroupDesign design) {
        return !design.group().keys().contains(value)
                && design.columns().stream()
                        .flatMap(column -> column.cell().levels().stream())
                        .anyMatch(level -> level.keys().contains(value));
    }
}
