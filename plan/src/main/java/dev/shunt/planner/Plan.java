package dev.shunt.planner;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The way from one version of the graph to the next.
 *
 * @param tables what changes; empty if there is nothing to do
 * @param transition the live dataflow, over which the live catalog stays valid, with the hidden state added. Once its
 *     fills have finished, {@code next} may be swapped in; if it has none, at once
 * @param nextFreeNumber the first number that no store, accumulator or fill has used
 * @param work for each view that is not a matter of metadata, what is done on its account
 * @param rebuild present if the transition stops some views, which the live catalog then reads as they stood
 */
public record Plan(
        List<TableChange> tables,
        Dataflow transition,
        GraphVersion next,
        int nextFreeNumber,
        Map<String, Work> work,
        Optional<Rebuild> rebuild) {
    /** One that keeps every view fresh. */
    public Plan(
            List<TableChange> tables,
            Dataflow transition,
            GraphVersion next,
            int nextFreeNumber,
            Map<String, Work> work) {
        this(tables, transition, next, nextFreeNumber, work, Optional.empty());
    }

    /** The same, but that the tables of these classes give another reason why they are not cheaper. */
    public Plan withObstacle(Set<ChangeClass> classes, String obstacle) {
        List<TableChange> others = tables.stream()
                .map(table -> classes.contains(table.changeClass())
                        ? new TableChange(
                                table.name(),
                                table.action(),
                                table.changeClass(),
                                table.reason(),
                                obstacle,
                                table.readsFrom())
                        : table)
                .toList();
        return withTables(others);
    }

    /** The same, but described otherwise. */
    public Plan withTables(List<TableChange> others) {
        return new Plan(others, transition, next, nextFreeNumber, work, rebuild);
    }

    /** How many of the live tables and views it does not list. */
    public int untouchedOf(GraphVersion live) {
        var names = new HashSet<>(live.catalog().relations().keySet());
        tables.forEach(table -> names.remove(table.name()));
        return names.size();
    }

    /** The scans, the stores that are written and the new checks. No two views list the same one. */
    public record Work(List<Integer> fills, List<StoreId> stores, List<StoreId> checks) {}
}
