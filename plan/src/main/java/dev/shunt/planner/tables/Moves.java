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
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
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
    private final Predicate<Renaming> isLive;

    /** @param isLive whether the live text has that comment */
    Moves(Catalog live, Graph desired, FormerNames names, Predicate<Renaming> isLive) {
        this.isLive = isLive;
        this.live = live;
        this.desired = desired;
        this.names = names;
    }

    FormerNames columnsOf(TableDefinition old, TableDefinition table) {
        return FormerNames.ofColumns(
                desired,
                table,
                names(old),
                renaming -> isLive.test(new Renaming(old.name(), renaming.column(), renaming.formerName())));
    }

    /** The table whose rows a new one starts with. */
    Optional<Writable> originOf(TableDefinition table) {
        return liveAs(table).isPresent()
                ? Optional.empty()
                : withValuesFor(table, Renaming.Kind.SPLIT).findFirst().or(() -> firstPartOf(table));
    }

    /** A table that was split up whole comes back from a part that has its key, and is merged with the others. */
    private Optional<Writable> firstPartOf(TableDefinition table) {
        return withValuesFor(table, Renaming.Kind.MERGED)
                .filter(part -> names.dropped().contains(part.definition().name())
                        && Set.copyOf(keyNames(part.definition())).equals(Set.copyOf(keyNames(table))))
                .max(Comparator.comparingLong(part -> named(table, Renaming.Kind.MERGED)
                        .filter(other -> names(part.definition()).containsAll(keyNames(other.definition())))
                        .count()));
    }

    private Stream<Writable> withValuesFor(TableDefinition table, Renaming.Kind kind) {
        var values = new ArrayList<>(names(table));
        values.removeAll(keyNames(table));
        return named(table, kind)
                .filter(other -> values.isEmpty() || !Collections.disjoint(values, names(other.definition())));
    }

    /** @throws Refusal if one has values for the table, and they cannot be matched with its rows */
    List<Merge> mergesInto(TableDefinition table) {
        List<Writable> others = named(table, Renaming.Kind.MERGED).toList();
        if (others.isEmpty()) {
            return List.of();
        }
        Optional<Map<String, Type>> first = liveAs(table)
                .map(before -> typesOf(before.definition(), columnsOf(before.definition(), table)::newName))
                .or(() -> originOf(table).map(origin -> typesOf(origin.definition(), UnaryOperator.identity())));
        if (first.isEmpty()) {
            withValuesFor(table, Renaming.Kind.MERGED).findFirst().ifPresent(other -> {
                throw new Refusal(
                        ("Cannot merge %1$s with %2$s: %1$s is not live, so it would be empty. To start it with the rows of %2$s, write"
                                        + " /* split from %2$s */. To start it empty, delete the comment.")
                                .formatted(table.name(), other.definition().name()));
            });
            return List.of();
        }
        var merges = new ArrayList<Merge>();
        var gained = new ArrayList<>(names(table));
        gained.removeAll(first.get().keySet());
        for (Writable other : others) {
            List<String> columns =
                    gained.stream().filter(names(other.definition())::contains).toList();
            if (!columns.isEmpty()) {
                requireKeyOf(other.definition(), table.name(), first.get());
                merges.add(new Merge(other, columns));
                gained.removeAll(columns);
            }
        }
        return merges;
    }

    /** Whether a table is split from this one that has the column, and whose rows a query can still match with this one's. */
    boolean keepsColumn(Writable before, TableDefinition after, String column) {
        return desired.tables().stream()
                .filter(part -> originOf(part).equals(Optional.of(before)))
                .anyMatch(part -> names(part).contains(column)
                        && !part.hasRowId()
                        && part.expiry().isEmpty()
                        && names(before.definition()).containsAll(keyNames(part))
                        && keyThatIsLacking(part, typesOf(after, UnaryOperator.identity()))
                                .isEmpty());
    }

    /** Whether another table takes all of this one's columns for good, and has its key. */
    boolean keepsTable(Writable dropped) {
        var values = new ArrayList<>(names(dropped.definition()));
        values.removeAll(keyNames(dropped.definition()));
        return desired.tables().stream()
                .filter(table -> table.expiry().isEmpty())
                .filter(table -> names(table).containsAll(keyNames(dropped.definition())))
                .anyMatch(table -> isFirstPart(dropped, table)
                        ? names(table).containsAll(values)
                        : mergesInto(table).stream()
                                .anyMatch(merge -> merge.from.equals(dropped) && merge.columns.containsAll(values)));
    }

    private boolean isFirstPart(Writable part, TableDefinition table) {
        return originOf(table).filter(part::equals).isPresent()
                && firstPartOf(table).filter(part::equals).isPresent();
    }

    private Optional<Writable> liveAs(TableDefinition table) {
        return Optional.ofNullable(live.tables().get(names.liveName(table.name())));
    }

    private Stream<Writable> named(TableDefinition table, Renaming.Kind kind) {
        return desired.renamings().stream()
                .filter(comment -> comment.kind() == kind && comment.table().equals(table.name()))
                .flatMap(comment -> Stream.ofNullable(live.tables().get(comment.formerName())));
    }

    private static void requireKeyOf(TableDefinition other, String table, Map<String, Type> columns) {
        keyThatIsLacking(other, columns).ifPresent(key -> {
            throw new Refusal(
                    "Cannot merge %1$s with %2$s: their rows are matched by the key of %2$s, and the live %1$s has no column %3$s of a type like %4$s."
                            .formatted(
                                    table, other.name(), key.name(), key.type().sqlName()));
        });
    }

    /** Rows are matched by their stored keys, so the table must have each column of the other's key in the same form. */
    private static Optional<ColumnDefinition> keyThatIsLacking(TableDefinition other, Map<String, Type> columns) {
        return other.primaryKey().stream()
                .map(other.columns()::get)
                .filter(key -> !columns.containsKey(key.name())
                        || !new TypeChange(columns.get(key.name()), key.type()).keepsForm())
                .findFirst();
    }

    private static Map<String, Type> typesOf(TableDefinition table, UnaryOperator<String> newName) {
        return table.columns().stream()
                .collect(Collectors.toMap(column -> newName.apply(column.name()), ColumnDefinition::type));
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
