package dev.shunt.differential.model;

import dev.shunt.differential.model.Table.Column;
import java.util.List;
import java.util.Optional;

/** Edits for which a base table is tested or copied. They are not among {@link Edit#all}, as rows must be made to fit first. */
public enum RefitEdit implements Edit {
    NARROW_BASE_COLUMN,
    FORBID_NULLS,
    CONVERT_KEY;

    @Override
    public Optional<Schema> applyAt(Site site) {
        Table table = site.dice().pick(site.schema().tables());
        int position = site.dice()
                .between(
                        0,
                        (this == CONVERT_KEY
                                        ? table.keyWidth()
                                        : table.columns().size())
                                - 1);
        Column old = table.columns().get(position);
        Column next = switch (this) {
            case NARROW_BASE_COLUMN -> old.narrowed();
            case FORBID_NULLS -> new Column(old.name(), old.type(), true, old.defaultValue());
            case CONVERT_KEY -> old.converted();
        };
        var altered = new Table(
                table.name(), Lists.replaced(table.columns(), position, next), table.keyWidth(), table.formerNames());
        Schema schema = site.schema().replacing(table, altered);
        return Optional.of(this == CONVERT_KEY ? TableEdit.castBack(old, schema) : schema)
                .filter(_ -> !next.equals(old));
    }

    /** Every value of a domain fits its narrowest type, so only NULLs are in the way. */
    public static List<Write> deleteMisfits(Schema before, Schema after) {
        return before.tables().stream()
                .flatMap(table -> table.columns().stream()
                        .filter(old -> !old.notNull()
                                && after.tables().stream()
                                        .flatMap(later -> later.columns().stream())
                                        .anyMatch(column -> column.name().equals(old.name()) && column.notNull()))
                        .map(old -> new Write(
                                table, "DELETE FROM %s WHERE %s IS NULL".formatted(table.name(), old.name()))))
                .toList();
    }
}
