package dev.shunt.sql.parse;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Parses what stands between operators. */
final class OperandParser {
    private static final int MAX_PARAMETERS = 65_535;
    private static final Set<String> RESERVED_FUNCTIONS = Keywords.words("left right current_schema");

    private final Tokens tokens;
    private final TermParser terms;
    private final QueryParser queries;
    private final InvocationParser invocations;

    OperandParser(Tokens tokens, TermParser terms, QueryParser queries) {
        this.tokens = tokens;
        this.terms = terms;
        this.queries = queries;
        this.invocations = new InvocationParser(tokens, terms, queries);
    }

    Expr operand() {
        // The rules for other operands need much of the stack, which nested calls must not take at each level.
        return seesPlainCall() ? invocations.invocation(tokens.name()) : otherOperand();
    }

    private boolean seesPlainCall() {
        return tokens.peek().isName()
                && tokens.peek(1).is("(")
                && !tokens.sees("exists")
                && !tokens.sees("row")
                && !TypeParser.seesTypedLiteral(tokens);
    }

    private Expr otherOperand() {
        int offset = tokens.offset();
        return switch (tokens.peek().kind()) {
            case NUMBER -> new Expr.Numeral(offset, tokens.next().text());
            case STRING -> new Expr.Text(offset, tokens.next().text());
            case PLACEHOLDER -> placeholder(tokens.next());
            case WORD -> startingWithWord(offset);
            case QUOTED_NAME -> named(offset);
            case PUNCTUATION -> parenthesized(offset);
            case OPERATOR, END -> throw tokens.unexpected();
        };
    }

    private static Expr placeholder(Token token) {
        int number = token.text().length() > 5 ? 0 : Integer.parseInt(token.text());
        if (number < 1 || number > MAX_PARAMETERS) {
            throw SourceError.syntax(token.start(), "there is no parameter $" + token.text());
        }
        return new Expr.Placeholder(token.start(), number);
    }

    private Expr parenthesized(int offset) {
        if (tokens.seesQueryInParentheses()) {
            return new Expr.Scalar(offset, tokens.parenthesized(queries::query));
        }
        List<Expr> parts = tokens.parenthesizedList(terms::term);
        return parts.size() == 1 ? parts.getFirst() : new Expr.Row(offset, parts);
    }

    private Expr startingWithWord(int offset) {
        tokens.refusePrefixedQuote();
        if (tokens.accept("array")) {
            return array(offset);
        }
        if (tokens.sees("true") || tokens.sees("false")) {
            return new Expr.Truth(offset, tokens.next().is("true"));
        }
        if (tokens.accept("null")) {
            return new Expr.Null(offset);
        }
        if (tokens.accept("default")) {
            return new Expr.Default(offset);
        }
        if (tokens.accept("case")) {
            return conditional(offset);
        }
        if (tokens.accept("cast")) {
            return tokens.parenthesized(() -> cast(offset));
        }
        if (tokens.peek(1).is("(")) {
            if (tokens.accept("exists")) {
                return new Expr.Exists(offset, tokens.parenthesized(queries::query));
            }
            if (tokens.accept("row")) {
                return new Expr.Row(offset, tokens.parenthesizedList(terms::term));
            }
            if (tokens.seesAny(RESERVED_FUNCTIONS)) {
                return invocations.invocation(tokens.label());
            }
        }
        if (tokens.seesAny(Keywords.BARE_FUNCTIONS)) {
            String name = tokens.next().text();
            return Expr.Invocation.plain(
                    offset, name, tokens.sees("(") ? tokens.parenthesizedList(terms::term) : List.of());
        }
        return named(offset);
    }

    private Expr array(int offset) {
        if (tokens.sees("(")) {
            throw SourceError.unsupported(offset, "ARRAY of a subquery");
        }
        tokens.expect("[");
        if (tokens.sees("[")) {
            throw SourceError.unsupported(offset, "an array of more than one dimension");
        }
        List<Expr> elements = tokens.sees("]") ? List.of() : tokens.list(terms::term);
        tokens.expect("]");
        return new Expr.ArrayOf(offset, elements);
    }

    private Expr named(int offset) {
        if (TypeParser.seesTypedLiteral(tokens)) {
            return TypeParser.typedLiteral(tokens);
        }
        if (tokens.peek(3).is("(") && tokens.accept("pg_catalog", ".")) {
            return invocations.invocation(tokens.label());
        }
        return column(offset);
    }

    private Expr column(int offset) {
        var parts = new ArrayList<>(List.of(tokens.name()));
        while (tokens.accept(".")) {
            if (tokens.accept("*")) {
                return new Expr.Star(offset, qualifier(parts));
            }
            if (tokens.peek().kind() == TokenKind.WORD && tokens.peek(1).is("(")) {
                throw SourceError.unsupported(
                        offset, "a function of schema \"" + parts.getLast().text() + "\"");
            }
            parts.add(tokens.label());
        }
        String column = parts.removeLast().text();
        return new Expr.Reference(offset, qualifier(parts), column);
    }

    private static Optional<Expr.Qualifier> qualifier(List<Name> parts) {
        if (parts.isEmpty()) {
            return Optional.empty();
        }
        Optional<String> table = parts.size() == 1
                ? Optional.empty()
                : Optional.of(Tokens.joined(Tokens.withoutDatabase(parts)).text());
        return Optional.of(new Expr.Qualifier(parts.getLast().text(), table));
    }

    private Expr cast(int offset) {
        Expr value = terms.term();
        tokens.expect("as");
        TypeName type = TypeParser.type(tokens);
        return new Expr.Cast(offset, value, type);
    }

    private Expr conditional(int offset) {
        Optional<Expr> subject = tokens.sees("when") ? Optional.empty() : Optional.of(terms.term());
        var conditions = new ArrayList<Expr>();
        var results = new ArrayList<Expr>();
        do {
            int when = tokens.offset();
            tokens.expect("when");
            Expr test = terms.term();
            conditions.add(subject.isEmpty() ? test : new Expr.Operation(when, "=", List.of(subject.get(), test)));
            tokens.expect("then");
            results.add(terms.term());
        } while (tokens.sees("when"));
        Expr otherwise = tokens.after("else", terms::term).orElse(new Expr.Null(offset));
        tokens.expect("end");
        return new Expr.Case(offset, List.copyOf(conditions), List.copyOf(results), otherwise);
    }
}
