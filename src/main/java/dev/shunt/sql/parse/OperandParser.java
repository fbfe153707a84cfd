package dev.shunt.sql.parse;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.Term;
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

    Term operand() {
        int offset = tokens.offset();
        return switch (tokens.peek().kind()) {
            case NUMBER -> new Term.Numeral(offset, tokens.next().text());
            case STRING -> new Term.Text(offset, tokens.next().text());
            case PLACEHOLDER -> placeholder(tokens.next());
            case WORD -> startingWithWord(offset);
            case QUOTED_NAME -> named(offset);
            case PUNCTUATION -> parenthesized(offset);
            case OPERATOR, END -> throw tokens.unexpected();
        };
    }

    private static Term placeholder(Token token) {
        int number = token.text().length() > 5 ? 0 : Integer.parseInt(token.text());
        if (number < 1 || number > MAX_PARAMETERS) {
            throw SourceError.syntax(token.start(), "there is no parameter $" + token.text());
        }
        return new Term.Placeholder(token.start(), number);
    }

    private Term parenthesized(int offset) {
        if (tokens.seesQueryInParentheses()) {
            return new Term.Scalar(offset, tokens.parenthesized(queries::query));
        }
        List<Term> parts = tokens.parenthesizedList(terms::term);
        return parts.size() == 1 ? parts.getFirst() : new Term.Row(offset, parts);
    }

    private Term startingWithWord(int offset) {
        tokens.refuse("array");
        if (tokens.sees("true") || tokens.sees("false")) {
            return new Term.Truth(offset, tokens.next().is("true"));
        }
        if (tokens.accept("null")) {
            return new Term.Null(offset);
        }
        if (tokens.accept("default")) {
            return new Term.Default(offset);
        }
        if (tokens.accept("case")) {
            return conditional(offset);
        }
        if (tokens.accept("cast")) {
            return tokens.parenthesized(() -> cast(offset));
        }
        if (tokens.peek(1).is("(")) {
            if (tokens.accept("exists")) {
                return new Term.Exists(offset, tokens.parenthesized(queries::query));
            }
            if (tokens.accept("row")) {
                return new Term.Row(offset, tokens.parenthesizedList(terms::term));
            }
            if (tokens.seesAny(RESERVED_FUNCTIONS)) {
                return invocations.invocation(tokens.label());
            }
        }
        if (tokens.seesAny(Keywords.BARE_FUNCTIONS)) {
            return Term.Invocation.plain(offset, tokens.next().text(), List.of());
        }
        return named(offset);
    }

    private Term named(int offset) {
        if (TypeParser.seesTypedLiteral(tokens)) {
            return TypeParser.typedLiteral(tokens);
        }
        if (tokens.accept("pg_catalog", ".")) {
            return invocations.invocation(tokens.label());
        }
        if (tokens.peek(1).is("(")) {
            return invocations.invocation(tokens.name());
        }
        if (tokens.peek(1).is(".") && tokens.peek(3).is(".")) {
            tokens.acceptSchema();
        }
        String first = tokens.name().text();
        if (!tokens.accept(".")) {
            return new Term.Reference(offset, Optional.empty(), first);
        }
        if (tokens.accept("*")) {
            return new Term.Star(offset, Optional.of(first));
        }
        if (tokens.peek().kind() == TokenKind.WORD && tokens.peek(1).is("(")) {
            throw SourceError.unsupported(offset, "a function of schema \"" + first + "\"");
        }
        return new Term.Reference(offset, Optional.of(first), tokens.label().text());
    }

    private Term cast(int offset) {
        Term value = terms.term();
        tokens.expect("as");
        TypeName type = TypeParser.type(tokens);
        return new Term.Cast(offset, value, type);
    }

    private Term conditional(int offset) {
        Optional<Term> subject = tokens.sees("when") ? Optional.empty() : Optional.of(terms.term());
        var conditions = new ArrayList<Term>();
        var results = new ArrayList<Term>();
        do {
            int when = tokens.offset();
            tokens.expect("when");
            Term test = terms.term();
            conditions.add(subject.isEmpty() ? test : new Term.Operation(when, "=", List.of(subject.get(), test)));
            tokens.expect("then");
            results.add(terms.term());
        } while (tokens.sees("when"));
        Term otherwise = tokens.after("else", terms::term).orElse(new Term.Null(offset));
        tokens.expect("end");
        return new Term.Case(offset, List.copyOf(conditions), List.copyOf(results), otherwise);
    }
}
