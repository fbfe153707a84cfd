package dev.shunt.cli.show;

import dev.shunt.admin.MigrationApi.Explanation;
import dev.shunt.admin.MigrationApi.PlanReply;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.Estimate;
import dev.shunt.change.Impact;
import dev.shunt.change.Notices;
import dev.shunt.change.TableChange;
import dev.shunt.change.TableChange.Action;
import dev.shunt.change.Units;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A plan sorted into what was edited and what follows from that, with its summary. */
final class PlanDigest {
    /** Beyond this, new definitions are a first import, and their SQL would bury the rest. */
    private static final int MOST_NEW_DEFINITIONS_SHOWN = 8;

    private final PlanReply plan;
    private final Impact impact;
    private final List<PlanItem> items;
    private final long created;

    PlanDigest(Explanation explanation) {
        plan = explanation.plan();
        impact = explanation.impact().orElseThrow();
        var effects = new HashMap<String, Impact.Effect>();
        impact.effects().forEach(effect -> effects.put(effect.name(), effect));
        var costs = new HashMap<String, Estimate.Table>();
        plan.estimate().ifPresent(estimate -> estimate.tables().forEach(table -> costs.put(table.name(), table)));
        items = plan.tables().stream()
                .map(change ->
                        new PlanItem(change, effects.get(change.name()), Optional.ofNullable(costs.get(change.name()))))
                .toList();
        created = items.stream().filter(item -> item.action() == Action.CREATE).count();
    }

    boolean isEmpty() {
        return plan.tables().isEmpty();
    }

    List<PlanItem> edited() {
        return items.stream().filter(item -> item.action() != Action.DOWNSTREAM).toList();
    }

    List<PlanItem> indirect() {
        return items.stream().filter(item -> item.action() == Action.DOWNSTREAM).toList();
    }

    boolean showsSqlOf(PlanItem item) {
        return switch (item.action()) {
            case ALTER -> !item.diff().isEmpty();
            case CREATE -> !item.diff().isEmpty() && created <= MOST_NEW_DEFINITIONS_SHOWN;
            case DROP, DOWNSTREAM -> false;
        };
    }

    /** Such as "6 changed, 1 dropped (6 backfilled), 174 untouched, about 12 s; recomputing all 180 would take about 3 min." */
    String summary() {
        var classes = new StringJoiner(", ", " (", ")").setEmptyValue("");
        plan.tables().stream()
                .filter(table -> table.action() != Action.DROP)
                .collect(Collectors.groupingBy(TableChange::changeClass, TreeMap::new, Collectors.counting()))
                .forEach((changeClass, count) -> classes.add(count + " " + participle(changeClass)));
        var parts = new ArrayList<>(List.of(plan.counts().inWords() + classes));
        if (impact.untouched() > 0) {
            parts.add(impact.untouched() + " untouched");
        }
        plan.estimate().ifPresent(estimate -> parts.add("about " + Words.duration(estimate.seconds())));
        return String.join(", ", parts) + comparison() + ".";
    }

    /** What the rehearsal has left open, and how the plan bears on other people's work. */
    List<String> notices() {
        Notices notices = plan.notices();
        var lines = new ArrayList<String>();
        if (!plan.unrehearsed().isEmpty()) {
            lines.add("Not reached by the rehearsal, and so checked on real keys before the swap: "
                    + Words.some(plan.unrehearsed()) + ".");
        }
        if (!notices.keeps().isEmpty()) {
            lines.add("These stay as they are live, though your files differ: " + Words.some(notices.keeps()) + ".");
        }
        lines.addAll(notices.sinks());
        notices.access().orElse(List.of()).forEach(sentence -> lines.add("Access: " + sentence));
        notices.costs().orElse(List.of()).forEach(sentence -> lines.add("Warning: " + sentence));
        notices.expiry().orElse(List.of()).forEach(sentence -> lines.add("Warning: " + sentence));
        notices.undoes().forEach(sentence -> lines.add("Warning: " + sentence));
        notices.waitsFor().forEach(blocker -> lines.add("It would wait for " + blocker.inWords() + "."));
        return lines;
    }

    /** What the change asks of the cluster. Empty if it touches no row. */
    List<String> bounds() {
        return plan.estimate().filter(estimate -> estimate.rowsRead() + estimate.rowsWritten() > 0).stream()
                .flatMap(estimate -> Stream.concat(
                        Stream.of(
                                Words.format(
                                        "At most %s, a failover included, and %s of disk and %s of memory on a node.",
                                        Words.duration(estimate.upperSeconds()),
                                        Units.size(estimate.diskBytes()),
                                        Units.size(estimate.memoryBytes())),
                                Words.format(
                                        "Writes keep the cluster busy %.0f%% of the time now, and would keep it busy %.0f%% afterwards.",
                                        100 * estimate.upkeep().loadBefore(),
                                        100 * estimate.upkeep().loadAfter())),
                        estimate.upkeep().hotRow().map(PlanDigest::warning).stream()))
                .toList();
    }

    private static String warning(Estimate.HotRow row) {
        return Words.format(
                "Warning: a join for %s pairs one row with about %,d. A write to that row could hold back every view for %s, and take more memory than a node has. If it is ever written, aggregate before the join.",
                row.view(), row.partners(), Words.duration(row.seconds()));
    }

    /** There is nothing to compare if the plan keeps nothing that a full refresh would not. */
    private String comparison() {
        boolean savesWork = impact.untouched() > 0
                || items.stream()
                        .filter(item -> item.action() == Action.ALTER)
                        .anyMatch(item -> item.change().changeClass().compareTo(ChangeClass.REBUILD) < 0);
        return impact.recomputeSeconds()
                .filter(_ -> savesWork)
                .map(seconds -> Words.format(
                        "; recomputing %s would take about %s",
                        impact.reach() == 1 ? "it" : "all " + impact.reach(), Words.duration(seconds)))
                .orElse("");
    }

    private static String participle(ChangeClass changeClass) {
        return switch (changeClass) {
            case METADATA -> "metadata only";
            case BACKFILL -> "backfilled";
            case REBUILD -> "rebuilt";
            case GREEN -> "built anew (green)";
        };
    }
}
