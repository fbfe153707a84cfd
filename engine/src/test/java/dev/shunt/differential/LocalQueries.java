package dev.shunt.differential;

import dev.shunt.algebra.Field;
import dev.shunt.database.Snapshot;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.value.SqlException;
import java.util.List;
import java.util.Set;

/** Runs SQL on a snapshot in this process. */
final class LocalQueries {
    private LocalQueries() {}

    static Answer ask(Snapshot snapshot, String sql) {
        try {
            var query = (BoundStatement.Query) StatementBinder.bind(sql, snapshot.catalog(), List.of());
            return new Answer.Rows(
                    query.fields().stream().map(Field::name).toList(),
                    MemorySnapshot.text(new QueryRunner().run(query.rows(), List.of(), snapshot)));
        } catch (SqlException e) {
            return new Answer.Failure(Set.of(e.state().code()), e.getMessage());
        }
    }
}
