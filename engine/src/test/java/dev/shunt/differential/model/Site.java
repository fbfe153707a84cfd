package dev.shunt.differential.model;

import dev.shunt.differential.model.Select.Form;
import dev.shunt.differential.model.Select.Item;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The view that an edit is tried on. An edit gives nothing if it does not fit there. */
record Site(Dice dice, Schema schema, int position) {
    View view() {
        return schema.views().get(position);
    }

    QueryGenerator generator() {
        return new QueryGenerator(dice, schema.before(position));
    }

    Optional<Select> select() {
        return view().query() instanceof Select select && !view().mayFail() ? Optional.of(select) : Optional.empty();
    }

    /** A SELECT with no DISTINCT, star, LIMIT or rank. */
    Optional<Select> plain() {
        return select().filter(select -> select.form() instanceof Form.Plain
                && select.items().stream().noneMatch(item -> item.sql().contains(" OVER ")));
    }

    Optional<Select> grouped() {
        return select().filter(select -> select.grouping().isPresent());
    }

    Optional<Query.Combined> combined() {
        return view().query() instanceof Query.Combined combined ? Optional.of(combined) : Optional.empty();
    }

    Schema with(Query query) {
        return schema.replacing(position, view().withQuery(query));
    }

    Schema withFailing(Query query) {
        return schema.replacing(position, new View(view().name(), query, true, view().size()));
    }

    /** Moves a query into a view of its own, and defines this view over that. */
    Schema withViewAbove(Query above, java.util.function.Function<Source, Query> reader) {
        var extracted = new View(dice.name("view"), above, false, view().size());
        return with(reader.apply(Source.named(extracted.name(), dice.name("r"))))
                .inserting(position, extracted);
    }

    Optional<Schema> withItem(Optional<Select> select, UnaryOperator<Item> change) {
        return select.filter(it -> !it.items().isEmpty()).map(it -> {
            int index = dice.between(0, it.items().size() - 1);
            return with(it.withItems(
                    Lists.replaced(it.items(), index, change.apply(it.items().get(index)))));
        });
    }

    /** Rewrites every match of a regular expression. */
    Optional<Schema> rewriting(String pattern, String replacement) {
        return Optional.of(view())
                .filter(view -> !view.mayFail())
                .map(view -> with(view.query().mapText(text -> text.replaceAll(pattern, replacement))));
    }

    /** The view's columns, without those that are a base table's too and so cannot be renamed. */
    List<String> ownColumns() {
        return view().query().columns(schema).stream()
                .filter(column -> schema.tables().stream()
                        .noneMatch(table -> table.columnNames().contains(column)))
                .toList();
    }

    /** Whether equal rows of the view print the same, so that it may be made to merge them. */
    boolean mayMerge() {
        return view().query().columns(schema).stream().noneMatch(column -> Domain.of(column) == Domain.MIXED);
    }
}
