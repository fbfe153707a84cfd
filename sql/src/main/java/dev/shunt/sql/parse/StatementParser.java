package dev.shunt.sql.parse;

import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.From;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.Statement;
import dev.shunt.sql.syntax.Statement.Assignment;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Parses one SELECT, INSERT, UPDATE or DELETE. */
public final class StatementParser {
    private final Tokens tokens;
    private final QueryParser queries;
    private final TermParser terms;

    private StatementParser(String sql) {
        this.tokens = new Tokens(sql);
        this.queries = new QueryParser(tokens);
        this.terms = queries.terms();
    }

    public static Statement parse(String sql) {
        var parser = new StatementParser(sql);
        Statement statement = parser.statement();
        parser.tokens.accept(";");
        if (!parser.tokens.atEnd()) {
            throw parser.tokens.unexpected();
        }
        return statement;
    }

    private Statement statement() {
        List<Query.CommonTable> with = queries.with();
        if (tokens.accept("insert")) {
            return insert(with);
        }
        if (tokens.accept("update")) {
            return update(with);
        }
        if (tokens.accept("delete")) {
            tokens.expect("from");
            return new Statement.Delete(with, target(), queries.sourcesAfter("using"), where(), returning());
        }
        if (tokens.sees("create") || tokens.sees("alter") || tokens.sees("drop")) {
            throw new SourceError(
                    tokens.offset(),
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "CREATE, ALTER and DROP are not supported here: edit the graph's files and run \"shunt apply\"");
        }
        if (!tokens.seesQuery() && tokens.seesAny(Keywords.COMMANDS)) {
            tokens.refuse(tokens.peek().text());
        }
        return queries.queryAfter(with);
    }

    private Statement insert(List<Query.CommonTable> with) {
        tokens.expect("into");
        From.Table target = target(tokens.ownName(), () -> tokens.after("as", this::alias));
        List<Name> columns = tokens.seesQueryInParentheses() ? List.of() : tokens.optionalNames();
        tokens.refuse("overriding");
        Optional<Query> source = columns.isEmpty() && tokens.accept("default", "values")
                ? Optional.empty()
                : Optional.of(queries.query());
        Optional<Statement.OnConflict> onConflict = tokens.after("on", this::onConflict);
        return new Statement.Insert(with, target, columns, source, onConflict, returning());
    }

    private Statement.OnConflict onConflict() {
        int offset = tokens.offset();
        tokens.expect("conflict");
        tokens.refuse("on", "constraint");
        List<Name> key = tokens.sees("(") ? tokens.parenthesizedList(this::conflictColumn) : List.of();
        if (tokens.sees("where")) {
            throw SourceError.unsupported(tokens.offset(), "WHERE in a conflict target");
        }
        tokens.expect("do");
        if (tokens.accept("nothing")) {
            return new Statement.OnConflict(offset, key, List.of(), Optional.empty());
        }
        tokens.expect("update");
        if (key.isEmpty()) {
            throw SourceError.syntax(offset, "ON CONFLICT DO UPDATE requires the primary key's columns");
        }
        return new Statement.OnConflict(offset, key, assignments(), where());
    }

    private Statement update(List<Query.CommonTable> with) {
        return new Statement.Update(with, target(), assignments(), queries.sourcesAfter("from"), where(), returning());
    }

    private From.Table target() {
        tokens.accept("only");
        return target(
                tokens.ownName(),
                () -> tokens.accept("as") || (tokens.peek().isName() && !tokens.sees("set"))
                        ? Optional.of(alias())
                        : Optional.empty());
    }

    private static From.Table target(List<Name> name, Supplier<Optional<From.Alias>> alias) {
        return new From.Table(Tokens.joined(name), name.getLast(), name.size() > 1, alias.get());
    }

    private From.Alias alias() {
        return new From.Alias(tokens.name(), List.of());
    }

    private List<Assignment> assignments() {
        tokens.expect("set");
        return tokens.list(this::assignment).stream().flatMap(List::stream).toList();
    }

    private List<Assignment> assignment() {
        if (!tokens.sees("(")) {
            Name column = tokens.name();
            tokens.expect("=");
            return List.of(new Assignment(column, terms.term()));
        }
        List<Name> columns = tokens.optionalNames();
        tokens.expect("=");
        Expr source = terms.term();
        if (!(source instanceof Expr.Row(int offset, List<Expr> values))) {
            throw SourceError.unsupported(source.offset(), "setting several columns from anything but a row of values");
        }
        if (values.size() != columns.size()) {
            throw SourceError.syntax(offset, "number of columns does not match number of values");
        }
        return IntStream.range(0, columns.size())
                .mapToObj(index -> new Assignment(columns.get(index), values.get(index)))
                .toList();
    }

    private Optional<Expr> where() {
        tokens.refuse("where", "current", "of");
        return tokens.after("where", terms::term);
    }

    private List<Query.Item> returning() {
        return tokens.accept("returning") ? queries.items() : List.of();
    }

    private Name conflictColumn() {
        if (tokens.sees("(") || tokens.peek(1).is("(")) {
            throw SourceError.unsupported(tokens.offset(), "an expression as a conflict target");
        }
        return tokens.name();
    }
}
