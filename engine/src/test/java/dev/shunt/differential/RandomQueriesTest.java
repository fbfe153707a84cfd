package dev.shunt.differential;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.differential.model.Schema;
import dev.shunt.differential.model.Table;
import dev.shunt.differential.model.View;
import dev.shunt.differential.model.Write;
import dev.shunt.expression.Expression;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.MemorySnapshot;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Random queries, run ad hoc over PostgreSQL's own rows. This leaves out the planner and the engine. */
class RandomQueriesTest {
    @Test
    void answerAsPostgresDoes() throws Exception {
        Seeds.run(150, (dice, oracle) -> {
            Scenario scenario = Scenario.draw(dice, oracle, 8);
            Schema schema = scenario.schema();
            oracle.define(schema);
            for (int round = 0; round < 3; round++) {
                for (Write write : round == 0 ? scenario.load() : Write.drawBatch(dice, schema)) {
                    oracle.write(write);
                }
                compare(schema, oracle.answers());
            }
        });
    }

    private static void compare(Schema schema, Map<String, Answer> expected) {
        var snapshot = new MemorySnapshot();
        for (Table table : schema.tables()) {
            var file = new SourceFile("table.sql", table.sql());
            snapshot.putText(
                    new GraphReader().read(List.of(file)).tables().getFirst(),
                    ((Answer.Rows) expected.get(table.name())).rows());
        }
        for (View view : schema.views()) {
            if (!schema.names().stream()
                    .filter(view::reads)
                    .allMatch(snapshot.catalog().relations()::containsKey)) {
                continue; // One of its inputs fails.
            }
            Answer actual = LocalQueries.ask(snapshot, view.query().sql());
            Mismatch.check(view.name(), "as an ad-hoc query", schema, expected, expected.get(view.name()), actual);
            if (expected.get(view.name()) instanceof Answer.Rows rows) {
                snapshot.putText(asTable(view, snapshot), rows.rows());
            }
        }
    }

    private static TableDefinition asTable(View view, MemorySnapshot snapshot) {
        var query = (BoundStatement.Query) StatementBinder.bind(view.query().sql(), snapshot.catalog(), List.of());
        List<ColumnDefinition> columns = query.fields().stream()
                .map(field -> new ColumnDefinition(
                        field.name(), field.type(), false, new Expression.Constant(null, field.type())))
                .toList();
        return new TableDefinition(view.name(), columns, List.of());
    }
}
