package dev.shunt.sql.parse;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Ordering;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Parses function calls, and rewrites those with keywords among their arguments to plain ones. */
final class InvocationParser {
    private static final List<String> INTERVAL_PARTS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

    private final Tokens tokens;
    private final TermParser terms;
    private final QueryParser queries;

    InvocationParser(Tokens tokens, TermParser terms, QueryParser queries) {
        this.tokens = tokens;
        this.terms = terms;
        this.queries = queries;
    }

    /** Starts at the parenthesis after the name. */
    Expr invocation(Name name) {
        return switch (name.text()) {
            case "extract" -> plain(name, tokens.parenthesized(this::extractArguments));
            case "position" -> plain(name, tokens.parenthesized(this::positionArguments));
            case "substring" -> plain(name, tokens.parenthesized(this::substringArguments));
            case "overlay" -> plain(name, tokens.parenthesized(this::overlayArguments));
            case "make_interval" -> plain(name, tokens.parenthesized(this::intervalArguments));
            case "trim" -> tokens.parenthesized(() -> trim(name.offset()));
            default -> ordinary(name);
        };
    }

    private static Expr plain(Name name, List<Expr> arguments) {
        return Expr.Invocation.plain(name.offset(), name.text(), List.copyOf(arguments));
    }

    private Expr ordinary(Name name) {
        queries.noteFunction(name);
        tokens.expect("(");
        boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
        return clauses(name, distinct, arguments());
    }

    /** Apart from the arguments, so that nested calls need little of the stack. */
    private Expr clauses(Name name, boolean distinct, List<Expr> arguments) {
        List<Ordering> order = queries.orderBy();
        tokens.expect(")");
        boolean withinGroup = order.isEmpty() && tokens.accept("within", "group");
        if (withinGroup) {
            order = tokens.parenthesized(queries::orderBy);
        }
        Optional<Expr> filter = tokens.after(
                "filter",
                () -> tokens.parenthesized(() -> {
                    tokens.expect("where");
                    return terms.term();
                }));
        Optional<Window> window = tokens.after(
                "over",
                () -> tokens.sees("(")
                        ? queries.window()
                        : new Window(Optional.of(tokens.name()), List.of(), List.of(), Optional.empty()));
        return new Expr.Invocation(name.offset(), name.text(), arguments, distinct, order, withinGroup, filter, window);
    }

    private List<Expr> arguments() {
        int offset = tokens.offset();
        if (tokens.accept("*")) {
            return List.of(new Expr.Star(offset, Optional.empty()));
        }
        tokens.refuse("variadic");
        if (tokens.peek(1).is("=>")) {
            throw SourceError.unsupported(offset, "a named argument");
        }
        return tokens.sees(")") ? List.of() : tokens.list(terms::term);
    }

    private List<Expr> extractArguments() {
        int offset = tokens.offset();
        String field = tokens.peek().isName()
                ? tokens.name().text()
                : tokens.next(TokenKind.STRING).text();
        tokens.expect("from");
        return List.of(new Expr.Text(offset, field), terms.term());
    }

    private List<Expr> positionArguments() {
        Expr needle = terms.tighterThan(Precedence.MEMBERSHIP);
        tokens.expect("in");
        return List.of(terms.tighterThan(Precedence.MEMBERSHIP), needle);
    }

    private List<Expr> substringArguments() {
        var arguments = new ArrayList<>(tokens.list(terms::term));
        if (tokens.sees("similar")) {
            throw SourceError.unsupported(tokens.offset(), "SUBSTRING with SIMILAR");
        }
        if (arguments.size() == 1) {
            Optional<Expr> early = tokens.after("for", terms::term);
            Optional<Expr> start = tokens.after("from", terms::term);
            Optional<Expr> length = early.or(() -> tokens.after("for", terms::term));
            if (start.isPresent() || length.isPresent()) {
                arguments.add(start.orElse(new Expr.Numeral(tokens.offset(), "1")));
            }
            length.ifPresent(arguments::add);
        }
        return arguments;
    }

    private List<Expr> overlayArguments() {
        var arguments = new ArrayList<>(tokens.list(terms::term));
        Stream.of("placing", "from", "for")
                .forEach(keyword -> tokens.after(keyword, terms::term).ifPresent(arguments::add));
        return arguments;
    }

    /** Each may be given by position or by name, and is otherwise zero. */
    private List<Expr> intervalArguments() {
        var arguments =
                new ArrayList<Expr>(Collections.nCopies(INTERVAL_PARTS.size(), new Expr.Numeral(tokens.offset(), "0")));
        for (int next = 0; !tokens.sees(")"); next++) {
            if (next > 0) {
                tokens.expect(",");
            }
            boolean named = tokens.peek(1).is("=>") || tokens.peek(1).is(":");
            int position = named ? INTERVAL_PARTS.indexOf(tokens.peek().text()) : next;
            if (position < 0 || position >= arguments.size()) {
                throw tokens.unexpected();
            }
            if (named) {
                tokens.next();
                if (!tokens.accept("=>")) {
                    tokens.expect(":", "=");
                }
            }
            arguments.set(position, terms.term());
        }
        return arguments;
    }

    private Expr trim(int offset) {
        String function = tokens.accept("leading") ? "ltrim" : tokens.accept("trailing") ? "rtrim" : "btrim";
        if (function.equals("btrim")) {
            tokens.accept("both");
        }
        var arguments = new ArrayList<Expr>(tokens.sees("from") ? List.of() : tokens.list(terms::term));
        if (tokens.accept("from")) {
            arguments.addAll(0, tokens.list(terms::term));
        }
        return plain(new Name(offset, function), arguments);
    }
}
