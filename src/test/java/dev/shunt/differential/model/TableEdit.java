package dev.shunt.differential.model;

import dev.shunt.differential.model.Table.Column;
import java.util.List;
import java.util.Optional;

/** Edits to a base table, all of which leave its stored rows alone. */
public enum TableEdit implements Edit {
    ADD_BASE_COLUMN,
    DROP_BASE_COLUMN,
    WIDEN_BASE_COLUMN,
    /** Undoes whatever the planner concluded from NOT NULL, such as that two counts are the same. */
    ALLOW_NULLS,
    CHANGE_DEFAULT;

    @Override
    public Optional<Schema> applyAt(Site site) {
        List<Table> tables = site.schema().tables();
        Table table = site.dice().pick(tables);
        var altered = new Table(table.name(), columns(table, site.dice()), table.keyWidth());
        return Optional.of(new Schema(
                Lists.replaced(tables, tables.indexOf(table), altered),
                site.schema().views()));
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
            case ALLOW_NULLS ->
                Lists.replaced(columns, position, new Column(old.name(), old.type(), false, old.defaultValue()));
            case CHANGE_DEFAULT ->
                Lists.replaced(columns, position, new Column(old.name(), old.type(), old.notNull(), newDefault));
        };
    }
}
