package dev.shunt.change;

import dev.shunt.change.TableChange.Action;
import java.util.List;
import java.util.StringJoiner;

/** How many tables and views a change creates, changes and drops. {@code changed} includes those that an edit above reaches. */
public record ChangeCounts(int created, int changed, int dropped) {
    public static ChangeCounts of(List<TableChange> tables) {
        int created = count(tables, Action.CREATE);
        int dropped = count(tables, Action.DROP);
        return new ChangeCounts(created, tables.size() - created - dropped, dropped);
    }

    /** Such as "2 created, 241 dropped". */
    public String inWords() {
        var words = new StringJoiner(", ").setEmptyValue("nothing changed");
        if (created > 0) {
            words.add(created + " created");
        }
        if (changed > 0) {
            words.add(changed + " changed");
        }
        if (dropped > 0) {
            words.add(dropped + " dropped");
        }
        return words.toString();
    }

    private static int count(List<TableChange> tables, Action action) {
        return (int) tables.stream().filter(table -> table.action() == action).count();
    }
}
