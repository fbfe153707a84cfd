package dev.shunt.differential;

import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.Indexes;
import dev.shunt.differential.model.Schema;
import dev.shunt.differential.model.Table;
import dev.shunt.differential.model.View;
import dev.shunt.differential.model.Write;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** A graph in PostgreSQL. Each view is a table that is emptied and filled again, which is quicker than REFRESH. */
final class Oracle implements AutoCloseable {
    private static final Schema NOTHING = new Schema(List.of(), List.of());

    private final Connection connection;
    private Schema schema = NOTHING;

    Oracle() throws SQLException {
        connection = Postgres.shared().freshDatabase();
    }

    void clear() throws SQLException {
        Postgres.execute(connection, "DROP SCHEMA public CASCADE; CREATE SCHEMA public");
        schema = NOTHING;
    }

    /** Whether the graph is valid SQL. Changes nothing. */
    boolean accepts(Schema next) throws SQLException {
        try {
            Postgres.execute(connection, "BEGIN; " + migration(next));
            return true;
        } catch (SQLException _) {
            return false;
        } finally {
            Postgres.execute(connection, "ROLLBACK");
        }
    }

    /** Whether a view of that graph would fail on the present rows. Changes nothing. */
    boolean failsSomewhere(Schema next) throws SQLException {
        Postgres.execute(connection, "BEGIN; " + migration(next));
        boolean fails =
                next.views().stream().anyMatch(view -> ask(connection, refresh(view)) instanceof Answer.Failure);
        Postgres.execute(connection, "ROLLBACK");
        return fails;
    }

    void define(Schema next) throws SQLException {
        Postgres.execute(connection, migration(next));
        schema = next;
    }

    /** Whether a view that is not yet defined would have rows, or fail on one. */
    boolean hasRows(View view) {
        return !(ask(connection, view.query().sql()) instanceof Answer.Rows answer
                && answer.rows().isEmpty());
    }

    /** Defines and fills the one view that this graph has in addition. */
    void add(Schema larger) throws SQLException {
        View view = larger.views().getLast();
        Postgres.execute(connection, creation(view));
        ask(connection, refresh(view));
        schema = larger;
    }

    /** Gives the rows that were written or deleted. */
    List<List<String>> write(Write write) throws SQLException {
        return Postgres.query(connection, write.sql() + " RETURNING *");
    }

    /** Computes every table and view afresh. */
    Map<String, Answer> answers() throws SQLException {
        var answers = new LinkedHashMap<String, Answer>();
        for (Table table : schema.tables()) {
            answers.put(table.name(), ask(connection, "SELECT * FROM " + table.name()));
        }
        for (View view : schema.views()) {
            var inherited = new TreeSet<String>();
            answers.forEach((name, answer) -> {
                if (answer instanceof Answer.Failure failure && view.reads(name)) {
                    inherited.addAll(failure.states());
                }
            });
            answers.put(
                    view.name(),
                    inherited.isEmpty()
                            ? ask(connection, refresh(view))
                            : new Answer.Failure(inherited, "an input fails"));
        }
        return answers;
    }

    /** Requires Shunt to agree on every table and view, on a lookup in one, and on one view's query run ad hoc. */
    void check(String moment, Dice dice, Function<String, Answer> shunt) throws SQLException {
        Map<String, Answer> expected = answers();
        for (String name : schema.names()) {
            Mismatch.check(name, moment, schema, expected, expected.get(name), shunt.apply("SELECT * FROM " + name));
        }
        View view = dice.pick(schema.views());
        Answer whole = expected.get(view.name());
        Answer adHoc = shunt.apply(view.query().sql());
        Mismatch.check(view.name(), "as an ad-hoc query " + moment, schema, expected, whole, adHoc);
        if (whole instanceof Answer.Rows) {
            String lookup = schema.drawLookup(dice, view.name());
            Mismatch.check(view.name(), "in " + lookup, schema, expected, ask(connection, lookup), shunt.apply(lookup));
        }
        for (Indexes.Index index : Indexes.of(dice, schema).all()) {
            for (int reads = 0; reads < 3 && expected.get(index.relation()) instanceof Answer.Rows; reads++) {
                String read = index.drawRead(dice);
                Mismatch.check(
                        index.relation(),
                        "%s, in %s, with %s".formatted(moment, read, index.sql()),
                        schema,
                        expected,
                        ask(connection, read),
                        shunt.apply(read));
            }
        }
    }

    /** The result of the first statement that has one, from PostgreSQL or from Shunt. */
    static Answer ask(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                statement.getMoreResults();
            }
            ResultSet result = statement.getResultSet();
            var columns = new ArrayList<String>();
            for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                columns.add(result.getMetaData().getColumnLabel(i));
            }
            var rows = new ArrayList<List<String>>();
            while (result.next()) {
                rows.add(new ArrayList<>());
                for (int i = 1; i <= columns.size(); i++) {
                    rows.getLast().add(result.getString(i));
                }
            }
            return new Answer.Rows(columns, rows);
        } catch (SQLException e) {
            return new Answer.Failure(Set.of(String.valueOf(e.getSQLState())), e.getMessage());
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private String migration(Schema next) {
        var statements = new ArrayList<String>();
        schema.views().forEach(view -> statements.add("DROP TABLE " + view.name()));
        for (Table table : next.tables()) {
            schema.tables().stream()
                    .filter(old -> old.name().equals(table.name())
                            || old.name().equals(table.formerNames().get(table.name())))
                    .findFirst()
                    .map(old -> rename(old, table, statements))
                    .ifPresentOrElse(old -> alter(old, table, statements), () -> statements.add(table.sql()));
        }
        next.views().forEach(view -> statements.add(creation(view)));
        return String.join("; ", statements);
    }

    /** Some queries, such as a full join with no equality, are refused only when they are planned. */
    private static String creation(View view) {
        return "CREATE TABLE %1$s AS %2$s WITH NO DATA; EXPLAIN %2$s"
                .formatted(view.name(), view.query().sql());
    }

    private static String refresh(View view) {
        return "DELETE FROM %1$s; INSERT INTO %1$s (%2$s) RETURNING *"
                .formatted(view.name(), view.query().sql());
    }

    private static Table rename(Table old, Table next, List<String> statements) {
        Table renamed = old;
        for (Map.Entry<String, String> name : next.formerNames().entrySet()) {
            boolean isTable = renamed.name().equals(name.getValue());
            if (isTable || renamed.columnNames().contains(name.getValue())) {
                statements.add("ALTER TABLE %s RENAME %s TO %s"
                        .formatted(renamed.name(), isTable ? "" : name.getValue(), name.getKey()));
                renamed = renamed.renaming(name.getValue(), name.getKey());
            }
        }
        return renamed;
    }

    private static void alter(Table old, Table next, List<String> statements) {
        String alter = "ALTER TABLE " + old.name();
        old.columnNames().stream()
                .filter(column -> !next.columnNames().contains(column))
                .forEach(column -> statements.add(alter + " DROP " + column));
        for (Table.Column column : next.columns()) {
            if (!old.columnNames().contains(column.name())) {
                statements.add(alter + " ADD " + column.sql());
            } else if (!old.columns().contains(column)) {
                List.of(
                                "TYPE " + column.type(),
                                column.notNull() ? "SET NOT NULL" : "DROP NOT NULL",
                                column.defaultValue().isEmpty()
                                        ? "DROP DEFAULT"
                                        : "SET DEFAULT " + column.defaultValue())
                        .forEach(action -> statements.add(alter + " ALTER " + column.name() + " " + action));
            }
        }
    }
}
