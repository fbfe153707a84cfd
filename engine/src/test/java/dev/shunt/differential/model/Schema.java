package dev.shunt.differential.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One version of a graph. Each view comes after those that it reads. */
public record Schema(List<Table> tables, List<View> views) {
    static final int TABLE_SIZE = 10;

    private static final Pattern NAME = Pattern.compile("\\b[a-z]+_\\d+\\b");

    public static Schema drawTables(Dice dice) {
        return new Schema(dice.several(2, 3, () -> Table.draw(dice)), List.of());
    }

    public Schema withRandomView(Dice dice) {
        return inserting(views.size(), new QueryGenerator(dice, this).view());
    }

    /** Views that are nearly the same share state, and so make each other's edits harder. */
    Schema withCopyOf(View view, Dice dice) {
        return inserting(views.size(), new View(dice.name("view"), view.query(), view.mayFail(), view.size()));
    }

    /** A read of one table or view by the values of some columns, which are likely to be its key. */
    public String drawLookup(Dice dice, String name) {
        var conditions = new ArrayList<String>();
        for (String column : columns(name).stream().limit(dice.between(1, 2)).toList()) {
            Domain domain = Domain.of(column);
            conditions.add(
                    dice.percent(50)
                            ? "%s = %s".formatted(column, domain.literal(dice))
                            : "%s IN (%s)"
                                    .formatted(
                                            column, String.join(", ", dice.several(2, 4, () -> domain.literal(dice)))));
        }
        return "SELECT * FROM %s WHERE %s".formatted(name, String.join(" AND ", conditions));
    }

    /** The tables, then the views. */
    public List<String> names() {
        return Stream.concat(tables.stream().map(Table::name), views.stream().map(View::name))
                .toList();
    }

    public List<String> statements() {
        return Stream.concat(tables.stream().map(Table::sql), views.stream().map(View::sql))
                .toList();
    }

    /** This graph, with the edits that lead from one other to another. */
    public Schema merging(Schema before, Schema after) {
        List<View> unsorted = merged(views, before.views, after.views, View::sql);
        var sorted = new ArrayList<View>();
        while (!unsorted.isEmpty()) {
            View next = unsorted.stream()
                    .filter(view -> unsorted.stream().noneMatch(other -> view.reads(other.name())))
                    .findFirst()
                    .orElseThrow();
            unsorted.remove(next);
            sorted.add(next);
        }
        return new Schema(merged(tables, before.tables, after.tables, Table::sql), sorted);
    }

    private static <T> List<T> merged(List<T> own, List<T> before, List<T> after, Function<T, String> sql) {
        List<String> old = before.stream().map(sql).toList();
        List<String> wanted = after.stream().map(sql).toList();
        var merged = new ArrayList<>(own);
        merged.removeIf(each -> old.contains(sql.apply(each)) && !wanted.contains(sql.apply(each)));
        after.stream().filter(each -> !old.contains(sql.apply(each))).forEach(merged::add);
        return merged;
    }

    /** Just this table or view and whatever it depends on. */
    public Schema neededFor(String name) {
        var needed = new HashSet<>(List.of(name));
        for (View view : views.reversed()) {
            if (needed.contains(view.name())) {
                names().stream().filter(view::reads).forEach(needed::add);
            }
        }
        return new Schema(
                tables.stream().filter(table -> needed.contains(table.name())).toList(),
                views.stream().filter(view -> needed.contains(view.name())).toList());
    }

    public List<String> columns(String name) {
        int position = names().indexOf(name);
        return position < tables.size()
                ? tables.get(position).columnNames()
                : views.get(position - tables.size()).query().columns(this);
    }

    int size(String name) {
        int position = names().indexOf(name);
        return position < tables.size()
                ? TABLE_SIZE
                : views.get(position - tables.size()).size();
    }

    /** What the view at this position may read. */
    Schema before(int position) {
        return new Schema(tables, views.subList(0, position));
    }

    Schema inserting(int position, View view) {
        var longer = new ArrayList<>(views);
        longer.add(position, view);
        return new Schema(tables, longer);
    }

    Schema replacing(int position, View view) {
        return new Schema(tables, Lists.replaced(views, position, view));
    }

    /** Changes names throughout the views. */
    Schema renaming(Map<String, String> newNames) {
        return rewriting(renamer(newNames));
    }

    Schema replacing(Table old, Table altered) {
        return new Schema(Lists.replaced(tables, tables.indexOf(old), altered), views);
    }

    Schema rewriting(UnaryOperator<String> rename) {
        return new Schema(
                tables,
                views.stream()
                        .map(view -> new View(
                                rename.apply(view.name()), view.query().mapText(rename), view.mayFail(), view.size()))
                        .toList());
    }

    static UnaryOperator<String> renamer(Map<String, String> newNames) {
        return text -> NAME.matcher(text).replaceAll(name -> newNames.getOrDefault(name.group(), name.group()));
    }
}
