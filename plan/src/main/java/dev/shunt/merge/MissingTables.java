package dev.shunt.merge;

import dev.shunt.algebra.Renaming;
import dev.shunt.change.Edits;
import dev.shunt.planner.Refusal;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition.Column;
import dev.shunt.sql.syntax.Definition.Table;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses a rename, split or merge whose author expects values that it would not bring.
 *
 * <p>The planner passes over a comment whose table or columns are not live, so that old files serve a new cluster too. Only here is it
 * known what the author started from, and whether the comment is new.
 */
record MissingTables(GraphText live, GraphText folder, Edits requested, Authorship authorship) {
    /** @param edit of the live graph */
    void requireNoneFor(DefinitionEdit edit) {
        if (!folder.isTable(edit.name())) {
            return;
        }
        tableIn(edit.sqlAfter()).ifPresent(table -> {
            Optional<Table> before =
                    liveTable(edit.name()).or(() -> table.formerName().flatMap(this::liveTable));
            if (before.isEmpty()) {
                table.formerName().ifPresent(former -> requireNeverHere(former, edit.name()));
            }
            table.moves().stream()
                    .filter(move -> move.kind() == Renaming.Kind.MERGED || before.isEmpty())
                    .forEach(move -> requireValues(move, table, before));
        });
    }

    private void requireNeverHere(String former, String name) {
        boolean wentElsewhere = !requested.tracked()
                && folder.get(former).isEmpty()
                && authorship.lastToEdit(former).isPresent()
                && authorship.lastToEdit(name).isEmpty();
        if (wentElsewhere
                || ownEditOf(former).flatMap(own -> tableIn(own.sqlBefore())).isPresent()) {
            throw new Refusal(messages().ofMissingTable(former, name));
        }
    }

    private void requireValues(Renaming move, Table table, Optional<Table> before) {
        Set<String> kept = columnsOf(before);
        Set<String> offered = columnsOf(liveTable(move.formerName()));
        List<Column> unfilled = table.columns().stream()
                .filter(column -> !kept.contains(column.name().text()) && !wasOneOf(kept, column))
                .filter(column -> !offered.contains(column.name().text()))
                .toList();
        if (unfilled.isEmpty()) {
            return;
        }
        Set<String> known = columnsOf(inBase(move.formerName()));
        Set<String> renamedNow = Stream.concat(tableIn(folder.sqlOf(move.formerName())).stream(), Stream.of(table))
                .flatMap(either -> either.columns().stream())
                .filter(column -> wasOneOf(offered, column))
                .map(column -> column.name().text())
                .collect(Collectors.toSet());
        Set<String> elsewhere = mayBeMisnamed(move, before) ? valuesElsewhere(table) : Set.of();
        List<String> expected = unfilled.stream()
                .map(column -> column.name().text())
                .filter(name -> known.contains(name) || renamedNow.contains(name) || elsewhere.contains(name))
                .toList();
        if (!expected.isEmpty()) {
            throw new Refusal(messages().ofMissingValues(move, expected));
        }
    }

    /** The comment is new, and names neither a live table nor one that starts empty along with this one. */
    private boolean mayBeMisnamed(Renaming move, Optional<Table> before) {
        boolean isOld = Stream.concat(before.stream(), inBase(move.table()).stream())
                .flatMap(earlier -> earlier.moves().stream())
                .anyMatch(old -> old.kind() == move.kind() && old.formerName().equals(move.formerName()));
        boolean startsEmpty = ownEditOf(move.formerName())
                .flatMap(own -> tableIn(own.sqlAfter()))
                .filter(other -> Stream.concat(
                                other.formerName().stream(),
                                other.moves().stream().map(Renaming::formerName))
                        .noneMatch(live::isTable))
                .isPresent();
        return !isOld && !startsEmpty && !live.isTable(move.formerName());
    }

    /** The live tables' columns, but for those of this one's key, which says little: most tables have an id. */
    private Set<String> valuesElsewhere(Table table) {
        List<String> key = table.primaryKey().stream().map(Name::text).toList();
        return live.names().stream()
                .flatMap(name -> columnsOf(liveTable(name)).stream())
                .filter(Predicate.not(key::contains))
                .collect(Collectors.toSet());
    }

    /** One that the folder has, and that was never here, is an edit which --select has left out. */
    private Optional<Table> inBase(String name) {
        boolean wasHere = live.isTable(name) || authorship.lastToEdit(name).isPresent();
        return tableIn(ownEditOf(name)
                .map(DefinitionEdit::sqlBefore)
                .orElseGet(() -> folder.sqlOf(name).filter(_ -> wasHere)));
    }

    private Optional<DefinitionEdit> ownEditOf(String name) {
        return requested.definitions().stream()
                .filter(own -> own.name().equals(name))
                .findFirst();
    }

    private Optional<Table> liveTable(String name) {
        return live.isTable(name) ? tableIn(live.sqlOf(name)) : Optional.empty();
    }

    private static boolean wasOneOf(Set<String> names, Column column) {
        return column.formerName().filter(names::contains).isPresent();
    }

    private static Set<String> columnsOf(Optional<Table> table) {
        return table.stream()
                .flatMap(known -> known.columns().stream())
                .map(column -> column.name().text())
                .collect(Collectors.toSet());
    }

    private static Optional<Table> tableIn(Optional<String> sql) {
        return sql.stream()
                .flatMap(text -> DefinitionParser.parse(text).stream())
                .filter(Table.class::isInstance)
                .map(Table.class::cast)
                .findFirst();
    }

    private ConflictMessages messages() {
        return new ConflictMessages(live, Optional.of(folder), authorship);
    }
}
