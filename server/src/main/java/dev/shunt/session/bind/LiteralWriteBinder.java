package dev.shunt.session.bind;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.Schema;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.session.syntax.Lexer;
import dev.shunt.session.syntax.Span;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.BoundStatement.OnConflict;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Binds the statements that ingest consists of, without the general parser:
 *
 * <pre>
 * INSERT INTO t [(c, ...)] VALUES (v, ...), ... [ON CONFLICT (key) DO UPDATE SET c = EXCLUDED.c, ...]
 * DELETE FROM t WHERE c {= v | IN (v, ...)} [AND ...]
 * </pre>
 *
 * <p>Each {@code v} is a literal or a parameter. The result is an ordinary bound statement, so there is one way to run
 * a write. This class reports no errors: whatever it doubts is left to the general binder.
 */
final class LiteralWriteBinder {
    private final Lexer lexer;
    private final Typing typing;
    private final LiteralOperands operands;
    private final TableDefinition table;

    private LiteralWriteBinder(Lexer lexer, Schema schema, Typing typing, List<Type> parameterTypes) {
        this.lexer = lexer;
        this.typing = typing;
        this.operands = new LiteralOperands(lexer, typing, parameterTypes);
        this.table = schema.table(lexer.tableName().in(schema))
                .filter(found -> !ClockTables.has(found.name()))
                .orElseThrow(lexer::unexpected);
    }

    static Optional<BoundStatement> bind(Span sql, Schema schema, Typing typing, List<Type> parameterTypes) {
        try {
            var lexer = new Lexer(sql);
            if (lexer.accept("insert")) {
                lexer.expect("into");
                return Optional.of(new LiteralWriteBinder(lexer, schema, typing, parameterTypes).insert());
            } else if (lexer.accept("delete")) {
                lexer.expect("from");
                return Optional.of(new LiteralWriteBinder(lexer, schema, typing, parameterTypes).delete());
            }
            return Optional.empty();
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    private BoundStatement insert() {
        List<Integer> targets = lexer.at('(')
                ? lexer.parenthesized(this::column)
                : IntStream.range(0, table.declaredWidth()).boxed().toList();
        lexer.require(Set.copyOf(targets).size() == targets.size());
        lexer.expect("values");
        Expression[] defaults =
                table.columns().stream().map(ColumnDefinition::defaultValue).toArray(Expression[]::new);
        var made = new WideRows(defaults.length);
        var rows = new Relation.Values(lexer.list(() -> row(targets, defaults, made)), types());
        OnConflict onConflict = lexer.atEnd() ? new OnConflict.Overwrite() : onConflict();
        lexer.require(lexer.atEnd());
        return new BoundStatement.Insert(table, rows, onConflict, Optional.empty(), operands.parameterTypes(), false);
    }

    private List<Expression> row(List<Integer> targets, Expression[] defaults, WideRows made) {
        made.count();
        Expression[] row = defaults.clone();
        char separator = '(';
        for (int target : targets) {
            lexer.expect(separator);
            separator = ',';
            if (!lexer.accept("default")) {
                row[target] = operands.assignedTo(typeOf(target));
            }
        }
        lexer.expect(')');
        return Arrays.asList(row);
    }

    private OnConflict onConflict() {
        lexer.expect("on", "conflict");
        lexer.require(lexer.parenthesized(this::column).equals(table.primaryKey()));
        lexer.expect("do", "update", "set");
        var newRow = new ArrayList<Expression>(Expressions.identity(types()));
        var assigned = new HashSet<Integer>();
        do {
            int target = column();
            lexer.expect('=');
            lexer.expect("excluded");
            lexer.expect('.');
            lexer.require(column() == target && assigned.add(target));
            newRow.set(target, new Expression.Column(newRow.size() + target, typeOf(target)));
        } while (lexer.accept(','));
        return new OnConflict.DoUpdate(newRow, Expression.TRUE);
    }

    private BoundStatement delete() {
        lexer.expect("where");
        var conditions = new ArrayList<Expression>();
        do {
            conditions.add(comparison());
        } while (lexer.accept("and"));
        lexer.require(lexer.atEnd());
        var rows = new Relation.Filter(new Relation.Scan(table.name(), types()), Expressions.and(conditions));
        return new BoundStatement.Delete(table, rows, Optional.empty(), operands.parameterTypes(), false);
    }

    private Expression comparison() {
        int index = column();
        var column = new Expression.Column(index, typeOf(index));
        if (lexer.accept('=')) {
            return typing.call(Function.EQUAL, column, operands.comparedTo(column.type()));
        }
        lexer.expect("in");
        List<Expression> arguments = lexer.parenthesized(() -> operands.comparedTo(column.type()));
        arguments.addFirst(column);
        return typing.call(Function.IN, arguments.toArray(Expression[]::new));
    }

    private int column() {
        String name = lexer.name();
        for (int i = 0; i < table.columns().size(); i++) {
            if (table.columns().get(i).name().equals(name)) {
                return i;
            }
        }
        throw lexer.unexpected();
    }

    private Type typeOf(int column) {
        return table.columns().get(column).type();
    }

    private List<Type> types() {
        return table.columns().stream().map(ColumnDefinition::type).toList();
    }
}
