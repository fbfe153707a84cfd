package dev.shunt.differential.model;

import dev.shunt.differential.model.Table.Column;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Edits to a base table, all of which leave its stored rows alone. */
public enum TableEdit implements Edit {
    ADD_BASE_COLUMN,
    DROP_BASE_COLUMN,
    WIDEN_BASE_COLUMN,
    CONVERT_BASE_COLUMN,
    RENAME_IN_BASE_TABLE,
    /** Undoes whatever the planner concluded from NOT NULL, such as that two counts are the same. */
    ALLOW_NULLS,
    CHANGE_DEFAULT;

    @Override
    public Optional<Schema> applyAt(Site site) {
        List<Table> tables = site.schema().tables();
        Table table = site.dice().pick(tables);
        if (this == RENAME_IN_BASE_TABLE) {
            return rename(table, site.schema(), site.dice());
        }
        var altered = new Table(table.name(), columns(table, site.dice()), table.keyWidth(), table.formerNames());
        Schema schema = site.schema().replacing(table, altered);
        for (int i = 0; this == CONVERT_BASE_COLUMN && i < table.columns().size(); i++) {
            schema = altered.columns().contains(table.columns().get(i))
                    ? schema
                    : castBack(table.columns().get(i), schema);
        }
        return Optional.of(schema);
    }

    /** Each is renamed once at most, as two renames within one change would need a comment that skips a name. */
    private static Optional<Schema> rename(Table table, Schema schema, Dice dice) {
        return dice.any(Lists.plus(table.columnNames(), table.name()).stream()
                        .filter(name -> !table.formerNames().containsKey(name)))
                .map(from -> {
                    String to = from.equals(table.name())
                            ? dice.name("base")
                            : Domain.of(from).newColumn(dice);
                    return schema.replacing(table, table.renaming(from, to)).renaming(Map.of(from, to));
                });
    }

    /** Keeps the views within the column's {@link Domain}, and so their rows determined. */
    static Schema castBack(Column old, Schema schema) {
        return schema.rewriting(
                text -> text.replaceAll("\\br_\\d+\\." + old.name() + "\\b", "CAST($0 AS " + old.type() + ")"));
    }

    private List<Column> columns(Table table, Dice dice) {
        List<Column> columns = table.columns();
        int position = dice.between(this == WIDEN_BASE_COLUMN ? 0 : table.keyWidth(), columns.size() - 1);
        Column old = columns.get(position);
        boolean withDefault = dice.percent(60);
        String newDefault = withDefault ? Domain.of(old.name()).literal(dice) : "";
        return switch (this) {
            case ADD_BASE_COLUMN ->
                Lists.plus(columns, Column.draw(dice, Domain.draw(dice), withDefault && dice.percent(50), withDefault));
            // Writes and failing subqueries count on the first column after the key.
            case DROP_BASE_COLUMN -> position > table.keyWidth() ? Lists.minus(columns, old) : columns;
            case WIDEN_BASE_COLUMN -> Lists.replaced(columns, position, old.widened());
            case CONVERT_BASE_COLUMN -> Lists.replaced(columns, position, old.converted());
            case RENAME_IN_BASE_TABLE -> columns;
            case ALLOW_NULLS ->
                Lists.replaced(columns, position, new Column(old.name(), old.type(), false, old.defaultValue()));
            case CHANGE_DEFAULT ->
                Lists.replaced(columns, position, new Column(old.name(), old.type(), old.notNull(), newDefault));
        };
    }
}
