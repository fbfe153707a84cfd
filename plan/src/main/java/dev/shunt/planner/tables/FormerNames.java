package dev.shunt.planner.tables;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.planner.Refusal;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Matches desired tables, or one table's columns, to the live ones: by name, or by a "renamed from" comment.
 *
 * <p>Safety: a comment may outlive its change, and the planner cannot tell how old it is. So it counts only where it has
 * one reading: the former name is live and no longer wanted, and the new name is not live. One that the live text has
 * already has done its work, and is passed over if the former name is in use again. So the live text can always be planned.
 */
final class FormerNames {
    private final Collection<String> live;
    private final List<String> desired;
    private final Map<String, String> liveNames = new HashMap<>();

    private FormerNames(Collection<String> live, List<String> desired) {
        this.live = live;
        this.desired = desired;
    }

    static FormerNames ofTables(Graph graph, Collection<String> live, Predicate<Renaming> isLive) {
        var names = new FormerNames(
                live, graph.tables().stream().map(TableDefinition::name).toList());
        graph.renamings().stream()
                .filter(renaming -> renaming.column().isEmpty())
                .filter(renaming -> names.counts(renaming, isLive))
                .forEach(renaming -> names.rename("table ", renaming.formerName(), renaming.table()));
        return names;
    }

    static FormerNames ofColumns(Graph graph, TableDefinition table, List<String> live, Predicate<Renaming> isLive) {
        var names =
                new FormerNames(live, table.fields().stream().map(Field::name).toList());
        for (Renaming renaming : graph.renamings()) {
            if (renaming.table().equals(table.name())
                    && renaming.column().isPresent()
                    && names.counts(renaming, isLive)) {
                names.rename(
                        "column " + table.name() + ".",
                        renaming.formerName(),
                        renaming.column().get());
            }
        }
        return names;
    }

    /** The name to look for among the live ones. */
    String liveName(String name) {
        return liveNames.getOrDefault(name, name);
    }

    String newName(String liveName) {
        return desired.stream()
                .filter(name -> liveName.equals(liveNames.get(name)))
                .findFirst()
                .orElse(liveName);
    }

    List<String> dropped() {
        return live.stream()
                .filter(name -> !desired.contains(name) && !liveNames.containsValue(name))
                .sorted()
                .toList();
    }

    boolean addsAny() {
        return !desired.stream().map(this::liveName).allMatch(live::contains);
    }

    private boolean counts(Renaming renaming, Predicate<Renaming> isLive) {
        return renaming.kind() == Renaming.Kind.RENAMED
                && live.contains(renaming.formerName())
                && !(desired.contains(renaming.formerName()) && isLive.test(renaming));
    }

    private void rename(String what, String former, String name) {
        if (desired.contains(former) || live.contains(name) || liveNames.containsValue(former)) {
            throw new Refusal(
                    ("Cannot tell whether to rename %s%s to %s: one of the names has another use. Rename to a name that is"
                                    + " free, and remove the comment before the old name is used again.")
                            .formatted(what, former, name));
        }
        liveNames.put(name, former);
    }
}
