package dev.shunt.planner.tables;

import static dev.shunt.planner.tables.Refit.keyNames;
import static dev.shunt.planner.tables.Refit.names;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.planner.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the columns that move between tables, by "split from" and "merged with" comments.
 *
 * <p>Safety: a comment may outlive its change. So a split counts only for a table that is not live, while the other still has
 * values for it, and a merge only for columns that are not live. Neither ever alters a value that is there.
 */
final class Moves {
    /** A live table, and the columns that another takes from it. */
    record Merge(Writable from, List<String> columns) {}

    private final Catalog live;
    private final Graph desired;
    private final FormerNames names;

    Moves(Catalog live, Graph desired, FormerNames names) {
        this.live = live;
        this.desired = desired;
        this.names = names;
    }

    /** The table whose rows a new one starts with. */
    Optional<Writable> originOf(TableDefinition table) {
        var values = new ArrayList<>(names(table));
        values.removeAll(keyNames(table));
        return named(table, Renaming.Kind.SPLIT)
                .filter(origin -> liveAs(table).isEmpty()
                        && (values.isEmpty() || !Collections.disjoint(values, names(origin.definition()))))
                .findFirst();
    }

    List<Merge> mergesInto(TableDefinition table) {
        var merges = new ArrayList<Merge>();
        liveAs(table).ifPresent(before -> {
            var gained = new ArrayList<>(names(table));
            gained.removeAll(names(before.definition()));
            for (Writable other : named(table, Renaming.Kind.MERGED).toList()) {
                List<String> columns = gained.stream()
                        .filter(names(other.definition())::contains)
                        .toList();
                if (!columns.isEmpty()) {
                    requireKeyOf(other.definition(), before.definition());
                    merges.add(new Merge(other, columns));
                    gained.removeAll(columns);
                }
            }
        });
        return merges;
    }

    /** Whether a table is split from this one that has the column, and whose rows can still be matched with this one's. */
    boolean keepsColumn(Writable before, TableDefinition after, String column) {
        return desired.tables().stream()
                .filter(part -> originOf(part).equals(Optional.of(before)))
                .anyMatch(part -> names(part).contains(column)
                        && part.expiry().isEmpty()
                        && names(before.definition()).containsAll(keyNames(part))
                        && keyThatIsLacking(part, after).isEmpty());
    }

    /** Whether another table takes all of this one's columns for good, and has its key. */
    boolean keepsTable(Writable dropped) {
        var values = new ArrayList<>(names(dropped.definition()));
        values.removeAll(keyNames(dropped.definition()));
        return desired.tables().stream()
                .filter(table -> table.expiry().isEmpty())
                .filter(table -> names(table).containsAll(keyNames(dropped.definition())))
                .flatMap(table -> mergesInto(table).stream())
                .anyMatch(merge -> merge.from.equals(dropped) && merge.columns.containsAll(values));
    }

    private Optional<Writable> liveAs(TableDefinition table) {
        return Optional.ofNullable(live.tables().get(names.liveName(table.name())));
    }

    private Stream<Writable> named(TableDefinition table, Renaming.Kind kind) {
        return desired.renamings().stream()
                .filter(comment -> comment.kind() == kind && comment.table().equals(table.name()))
                .flatMap(comment -> Stream.ofNullable(live.tables().get(comment.formerName())));
    }

    private static void requireKeyOf(TableDefinition other, TableDefinition table) {
        keyThatIsLacking(other, table).ifPresent(key -> {
            throw new Refusal(
                    "Cannot merge %1$s with %2$s: their rows are matched by the key of %2$s, and the live %1$s has no column %3$s of a type like %4$s."
                            .formatted(
                                    table.name(),
                                    other.name(),
                                    key.name(),
                                    key.type().sqlName()));
        });
    }

    /** Rows are matched by their stored keys, so the table must have each column of the other's key in the same form. */
    private static Optional<ColumnDefinition> keyThatIsLacking(TableDefinition other, TableDefinition table) {
        return other.primaryKey().stream()
                .map(other.columns()::get)
                .filter(key -> table.columns().stream()
                        .noneMatch(column -> column.name().equals(key.name())
                                && new TypeChange(column.type(), key.type()).keepsForm()))
                .findFirst();
    }

    /** For a new table without an {@linkplain #originOf origin}. On a new cluster that is as it should be, and elsewhere it may be a typo. */
    String whyEmpty(TableDefinition table) {
        return desired.renamings().stream()
                .filter(comment ->
                        comment.kind() == Renaming.Kind.SPLIT && comment.table().equals(table.name()))
                .map(comment -> ", as no live table %s has its columns".formatted(comment.formerName()))
                .findFirst()
                .orElse("");
    }
}
