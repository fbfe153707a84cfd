package dev.shunt.differential;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.HarmlessEdit;
import dev.shunt.planner.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How often each edit was made and each class and rule was chosen, which shows what a run has not tested. */
final class Statistics {
    private final Map<String, Map<ChangeClass, Integer>> dearestClassByEdit = new TreeMap<>();
    private final Map<String, Integer> rules = new TreeMap<>();
    private final Map<String, Integer> events = new TreeMap<>();
    /** A harmless edit that costs work is no wrong answer, but it shows a proof that the planner lacks. */
    private final List<String> needlessWork = new ArrayList<>();

    synchronized void count(String event, int times) {
        events.merge(event, times, Integer::sum);
    }

    synchronized void countSwap(Dice dice, Change change, Plan plan, boolean fullRefresh) {
        count("migrations swapped in", 1);
        count("edits swapped in", change.edits().size());
        if (fullRefresh) {
            count("full refreshes", 1);
            return;
        }
        ChangeClass dearest = plan.tables().stream()
                .map(TableChange::changeClass)
                .max(Comparator.naturalOrder())
                .orElse(ChangeClass.METADATA);
        String edit = switch (change.edits().size()) {
            case 0 -> "(revert)";
            case 1 -> change.edits().getFirst().name();
            default -> "(several)";
        };
        dearestClassByEdit.computeIfAbsent(edit, _ -> new TreeMap<>()).merge(dearest, 1, Integer::sum);
        for (TableChange table : plan.tables()) {
            for (String rule : table.reason().split("; ", -1)) {
                rules.merge(
                        table.changeClass() + ": " + rule.replaceAll("^\\S+ was \\S+$", "it is renamed"),
                        1,
                        Integer::sum);
            }
        }
        if (dearest != ChangeClass.METADATA
                && !change.edits().isEmpty()
                && change.edits().stream().allMatch(HarmlessEdit.class::isInstance)) {
            needlessWork.add("seed %d, %s%s".formatted(dice.seed(), change, plan.tables()));
        }
    }

    @Override
    public synchronized String toString() {
        var text = new StringBuilder(events + "\n");
        dearestClassByEdit.forEach((edit, classes) -> text.append("%-26s %s%n".formatted(edit, classes)));
        rules.forEach((rule, times) -> text.append("%6d %s%n".formatted(times, rule)));
        text.append(needlessWork.size()).append(" harmless changes were not metadata\n");
        // -Dfuzz.needless=N prints the N shortest; there is no gain to measure. Off, as they are not failures. Turn it
        // on to look for a rule that the planner lacks. journal/fuzzing-against-postgresql.md counts them.
        needlessWork.stream()
                .sorted(Comparator.comparingInt(String::length))
                .limit(Integer.getInteger("fuzz.needless", 0))
                .forEach(each -> text.append(each).append('\n'));
        return text.toString();
    }
}
