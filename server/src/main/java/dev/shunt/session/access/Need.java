package dev.shunt.session.access;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Privilege;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Grants;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.security.Role;
import dev.shunt.security.Users;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.BoundStatement.OnConflict;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A privilege that a statement needs. The rules are PostgreSQL's, except that overwriting a row is updating it. */
record Need(Privilege privilege, String relation) {
    /** The least role that meets it without a grant. */
    Role role() {
        return privilege == Privilege.SELECT ? Role.READ : Role.WRITE;
    }

    boolean isMetBy(Grants grants, Users.Account account) {
        return grants.allow(account.grantees(), privilege, relation)
                || (privilege == Privilege.SELECT && relation.equals(ClockTables.LATEST));
    }

    static Stream<Need> of(BoundStatement statement) {
        return switch (statement) {
            case BoundStatement.Query query -> toRead(query.rows());
            case BoundStatement.Insert insert -> {
                boolean updates = insert.onConflict() instanceof OnConflict.DoUpdate;
                yield Stream.of(
                                on(insert.table(), Privilege.INSERT, true),
                                on(insert.table(), Privilege.UPDATE, updates),
                                on(
                                        insert.table(),
                                        Privilege.SELECT,
                                        updates || insert.returning().isPresent()),
                                toRead(insert.rows()))
                        .flatMap(needs -> needs);
            }
            case BoundStatement.Update update ->
                toEdit(
                        update.table(),
                        Privilege.UPDATE,
                        update.rows(),
                        update.returning().isEmpty() && setsConstants(update));
            case BoundStatement.Delete delete ->
                toEdit(
                        delete.table(),
                        Privilege.DELETE,
                        delete.rows(),
                        delete.returning().isEmpty() && isWhole(delete.rows()));
        };
    }

    /** Whether it would replace a row that has the same key. */
    static boolean mayOverwrite(BoundStatement.Insert insert) {
        return insert.onConflict() instanceof OnConflict.Overwrite
                && !BoundStatement.Insert.areAllNew(insert.rows(), insert.table());
    }

    private static Stream<Need> toEdit(
            TableDefinition table, Privilege privilege, Relation rows, boolean readsNoValue) {
        Stream<Need> own = Stream.concat(on(table, privilege, true), on(table, Privilege.SELECT, !readsNoValue));
        return readsNoValue ? own : Stream.concat(own, toRead(rows));
    }

    private static Stream<Need> on(TableDefinition table, Privilege privilege, boolean isNeeded) {
        return isNeeded ? Stream.of(new Need(privilege, table.name())) : Stream.empty();
    }

    private static Stream<Need> toRead(Relation rows) {
        return rows instanceof Relation.Scan scan
                ? Stream.of(new Need(Privilege.SELECT, scan.name()))
                : rows.inputs().stream().flatMap(Need::toRead);
    }

    private static boolean isWhole(Relation rows) {
        return rows instanceof Relation.Scan;
    }

    /** Not in the key, as the error for a duplicate would show the rest of that. */
    private static boolean setsConstants(BoundStatement.Update update) {
        int width = update.table().columns().size();
        return update.rows() instanceof Relation.Project(Relation input, List<Expression> columns)
                && isWhole(input)
                && IntStream.range(0, width)
                        .filter(column -> !columns.get(width + column).equals(columns.get(column)))
                        .allMatch(column ->
                                Expressions.columns(columns.get(width + column)).isEmpty()
                                        && !update.table().primaryKey().contains(column));
    }
}
