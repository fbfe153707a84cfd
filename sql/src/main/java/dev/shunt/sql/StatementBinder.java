package dev.shunt.sql;

import dev.shunt.algebra.Schema;
import dev.shunt.expression.Typing;
import dev.shunt.sql.bind.Binding;
import dev.shunt.sql.bind.BoundQuery;
import dev.shunt.sql.bind.Environment;
import dev.shunt.sql.bind.QueryBinder;
import dev.shunt.sql.bind.Subqueries;
import dev.shunt.sql.parse.StatementParser;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.Statement;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Binds one SELECT, INSERT, UPDATE or DELETE. Errors are {@link LocatedException}s. */
public final class StatementBinder {
    private StatementBinder() {}

    /** As below, in UTC. */
    public static BoundStatement bind(String sql, Schema schema, List<Type> parameterTypes) {
        return bind(sql, schema, new Typing(Zone.UTC), parameterTypes);
    }

    /** Parameters that are UNKNOWN, or beyond the end of the list, have their types inferred. */
    public static BoundStatement bind(String sql, Schema schema, Typing typing, List<Type> parameterTypes) {
        return bind(sql, schema, typing, parameterTypes, new Binding.Execution(Instant.now(), Optional.empty()));
    }

    /** Binds a statement that {@linkplain BoundStatement#needsValues needs its values}, which are of the given types. */
    public static BoundStatement bind(
            String sql, Schema schema, Typing typing, List<Type> parameterTypes, List<Object> values) {
        return bind(sql, schema, typing, parameterTypes, new Binding.Execution(Instant.now(), Optional.of(values)));
    }

    private static BoundStatement bind(
            String sql, Schema schema, Typing typing, List<Type> declared, Binding.Execution execution) {
        try {
            Statement statement = StatementParser.parse(sql);
            BoundStatement bound = bind(statement, () -> Binding.ofStatement(schema, typing, declared, execution));
            // A parameter may have been met before the use that gave it a type.
            return bound.parameterTypes().equals(declared)
                    ? bound
                    : bind(statement, () -> Binding.ofStatement(schema, typing, bound.parameterTypes(), execution));
        } catch (SourceError error) {
            throw located(error, sql);
        }
    }

    /** Needs no schema. Errors of other kinds are left for binding to find. */
    public static Optional<LocatedException> syntaxError(String sql) {
        try {
            var _ = StatementParser.parse(sql);
            return Optional.empty();
        } catch (SourceError error) {
            return error.state() == SqlState.SYNTAX_ERROR ? Optional.of(located(error, sql)) : Optional.empty();
        }
    }

    private static LocatedException located(SourceError error, String sql) {
        return new LocatedException(error.state(), error.getMessage(), sql.codePointCount(0, error.offset()) + 1);
    }

    private static BoundStatement bind(Statement statement, Supplier<Binding> fresh) {
        return new SubqueryChoice<>(fresh, binding -> bind(statement, binding), BoundStatement::rows)
                .bind(Subqueries.GUARDED);
    }

    private static BoundStatement bind(Statement statement, Binding binding) {
        return switch (statement) {
            case Query query -> {
                BoundQuery bound = QueryBinder.bind(query, Environment.of(binding));
                yield new BoundStatement.Query(
                        bound.relation(), bound.fields(), binding.parameters().types(), binding.usedExecution());
            }
            case Statement.Insert insert -> new WriteBinder(binding, insert.with(), insert.target()).insert(insert);
            case Statement.Update update -> new WriteBinder(binding, update.with(), update.target()).update(update);
            case Statement.Delete delete -> new WriteBinder(binding, delete.with(), delete.target()).delete(delete);
        };
    }
}
