package dev.shunt.sql.parse;

import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.From;
import dev.shunt.sql.syntax.From.Side;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

final class FromParser {
    private static final Set<String> JOIN_STARTS = Keywords.words("join inner left right full cross natural");

    private final Tokens tokens;
    private final TermParser terms;
    private final QueryParser queries;

    FromParser(Tokens tokens, TermParser terms, QueryParser queries) {
        this.tokens = tokens;
        this.terms = terms;
        this.queries = queries;
    }

    List<From> list() {
        return tokens.nested(() -> tokens.list(() -> {
            tokens.deepen();
            return joined();
        }));
    }

    private From joined() {
        return tokens.nested(() -> {
            From source = primary();
            while (tokens.seesAny(JOIN_STARTS)) {
                tokens.deepen();
                source = join(source);
            }
            return source;
        });
    }

    private From join(From left) {
        int offset = tokens.offset();
        if (tokens.accept("cross", "join")) {
            return new From.Join(offset, Side.NEITHER, left, primary(), new From.Using(List.of()));
        }
        boolean natural = tokens.accept("natural");
        Side preserved = preservedSide();
        tokens.accept(preserved == Side.NEITHER ? "inner" : "outer");
        tokens.expect("join");
        if (natural) {
            return new From.Join(offset, preserved, left, primary(), new From.Natural());
        }
        // Joins that come before this one's condition nest to its right.
        From right = joined();
        if (tokens.accept("using")) {
            var using = new From.Using(tokens.parenthesizedList(tokens::name));
            if (tokens.sees("as")) {
                throw SourceError.unsupported(tokens.offset(), "an alias after USING");
            }
            return new From.Join(offset, preserved, left, right, using);
        }
        tokens.expect("on");
        return new From.Join(offset, preserved, left, right, new From.On(terms.term()));
    }

    private Side preservedSide() {
        if (tokens.accept("left")) {
            return Side.LEFT;
        }
        if (tokens.accept("right")) {
            return Side.RIGHT;
        }
        return tokens.accept("full") ? Side.BOTH : Side.NEITHER;
    }

    private From primary() {
        boolean lateral = tokens.accept("lateral");
        int offset = tokens.offset();
        if (tokens.seesQueryInParentheses()) {
            Query query = tokens.parenthesized(queries::query);
            From.Alias alias =
                    alias().orElseThrow(() -> SourceError.syntax(offset, "subquery in FROM must have an alias"));
            return new From.Derived(query, lateral, alias);
        }
        if ((tokens.peek().isName() && tokens.peek(1).is("("))
                || tokens.sees("current_schema", "(")
                || (tokens.sees("pg_catalog", ".") && tokens.peek(3).is("("))) {
            Expr written = terms.tighterThan(Precedence.CAST);
            if (!(written instanceof Expr.Invocation call)) {
                throw SourceError.syntax(offset, "syntax error in FROM");
            }
            return invoked(call);
        }
        if (lateral) {
            throw tokens.unexpected();
        }
        if (!tokens.sees("(")) {
            return table();
        }
        From join = tokens.parenthesized(this::joined);
        return alias().<From>map(alias -> new From.AliasedJoin(join, alias)).orElse(join);
    }

    /** Its alias may give the columns types, and then needs no name. */
    private From invoked(Expr.Invocation call) {
        boolean numbered = tokens.accept("with", "ordinality");
        if (!tokens.accept("as") && !tokens.peek().isName()) {
            return new From.Invoked(call, numbered, Optional.empty(), List.of());
        }
        boolean nameless = tokens.sees("(");
        Name name = nameless ? new Name(call.offset(), call.name()) : tokens.name();
        boolean typed = nameless || (tokens.sees("(") && tokens.peek(2).isName());
        var types = new ArrayList<TypeName>();
        List<Name> columns = !typed
                ? tokens.optionalNames()
                : tokens.parenthesizedList(() -> {
                    Name column = tokens.name();
                    types.add(TypeParser.type(tokens));
                    return column;
                });
        return new From.Invoked(call, numbered, Optional.of(new From.Alias(name, columns)), List.copyOf(types));
    }

    From table() {
        // No table has children, so ONLY changes nothing.
        tokens.accept("only");
        List<Name> parts = tokens.qualifiedName();
        Name name = Tokens.joined(parts);
        boolean qualified = parts.size() > 1;
        if (tokens.sees("(")) {
            throw SourceError.unsupported(name.offset(), "the function " + name.text() + "() in FROM");
        }
        queries.noteInput(name, qualified);
        Optional<From.Alias> alias = alias();
        tokens.refuse("tablesample");
        return new From.Table(name, parts.getLast(), qualified, alias);
    }

    private Optional<From.Alias> alias() {
        return tokens.accept("as") || tokens.peek().isName()
                ? Optional.of(new From.Alias(tokens.name(), tokens.optionalNames()))
                : Optional.empty();
    }
}
