package dev.shunt.sql.parse;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Parses operators by precedence climbing. */
final class TermParser {
    private static final Set<String> QUANTIFIERS = Keywords.words("any some all");
    private static final Map<String, String> OPPOSITES =
            Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

    private final Tokens tokens;
    private final QueryParser queries;
    private final OperandParser operands;

    TermParser(Tokens tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        this.operands = new OperandParser(tokens, this, queries);
    }

    Expr term() {
        return tighterThan(Precedence.NONE);
    }

    /** Stops before any operator of the given level or a looser one. */
    Expr tighterThan(Precedence bound) {
        return tokens.nested(() -> {
            Expr term = prefixed();
            for (var level = Precedence.ofNext(tokens);
                    level.isPresent() && level.get().compareTo(bound) > 0;
                    level = Precedence.ofNext(tokens)) {
                tokens.deepen();
                term = extend(term, level.get());
            }
            return term;
        });
    }

    private Expr prefixed() {
        int offset = tokens.offset();
        if (tokens.accept("not")) {
            return new Expr.Not(offset, tighterThan(Precedence.NOT));
        }
        if (tokens.sees("-") || tokens.sees("+")) {
            String sign = tokens.next().text();
            Expr operand = tighterThan(Precedence.SIGN);
            // The sign joins the numeral, as -2147483648 is an INT although 2147483648 is not.
            if (sign.equals("-") && operand instanceof Expr.Numeral numeral) {
                String digits = numeral.digits();
                return new Expr.Numeral(offset, digits.startsWith("-") ? digits.substring(1) : "-" + digits);
            }
            return new Expr.Operation(offset, sign, List.of(operand));
        }
        if (tokens.peek().kind() == TokenKind.OPERATOR
                && Precedence.ofNext(tokens).orElseThrow() == Precedence.OTHER) {
            return new Expr.Operation(offset, tokens.next().text(), List.of(tighterThan(Precedence.OTHER)));
        }
        return operands.operand();
    }

    private Expr extend(Expr left, Precedence level) {
        int offset = tokens.offset();
        return switch (level) {
            case OR -> new Expr.Or(offset, chain(left, "or", level));
            case AND -> new Expr.And(offset, chain(left, "and", level));
            case IS -> test(left, offset);
            case MEMBERSHIP -> membership(left, offset);
            case COMPARISON, OTHER, SUM, PRODUCT, POWER -> infix(left, level, offset);
            case COLLATE -> collated(left);
            case CAST -> cast(left, offset);
            case NONE, NOT, SIGN -> throw new IllegalStateException(level + " has no infix operator");
        };
    }

    private List<Expr> chain(Expr first, String connective, Precedence level) {
        var terms = new ArrayList<>(List.of(first));
        while (tokens.accept(connective)) {
            terms.add(tighterThan(level));
        }
        return List.copyOf(terms);
    }

    private Expr infix(Expr left, Precedence level, int offset) {
        String symbol = tokens.next().text();
        if (tokens.seesAny(QUANTIFIERS)) {
            return quantified(left, symbol, offset);
        }
        Expr right = tighterThan(level);
        if (level == Precedence.COMPARISON && Precedence.ofNext(tokens).equals(Optional.of(level))) {
            throw tokens.unexpected();
        }
        return new Expr.Operation(offset, symbol, List.of(left, right));
    }

    private Expr quantified(Expr left, String symbol, int offset) {
        boolean all = tokens.next().is("all");
        if (!tokens.seesQueryInParentheses()) {
            return new Expr.Quantified(offset, left, symbol, all, tokens.parenthesized(this::term));
        }
        if (!OPPOSITES.containsKey(symbol)) {
            throw SourceError.unsupported(offset, "ANY or ALL over a subquery with the operator " + symbol);
        }

        Query query = tokens.parenthesized(queries::query);
        return negatedIf(all, new Expr.Any(offset, left, all ? OPPOSITES.get(symbol) : symbol, query));
    }

    private Expr test(Expr left, int offset) {
        Token keyword = tokens.next();
        if (!keyword.is("is")) {
            return new Expr.IsNull(offset, left, keyword.is("notnull"));
        }
        boolean negated = tokens.accept("not");
        if (tokens.accept("null")) {
            return new Expr.IsNull(offset, left, negated);
        }
        if (tokens.accept("distinct", "from")) {
            return negatedIf(!negated, new Expr.NotDistinct(offset, left, tighterThan(Precedence.IS)));
        }
        if (tokens.sees("true") || tokens.sees("false")) {
            return negatedIf(
                    negated,
                    new Expr.IsTruth(offset, left, Optional.of(tokens.next().is("true"))));
        }
        tokens.expect("unknown");
        return negatedIf(negated, new Expr.IsTruth(offset, left, Optional.empty()));
    }

    private Expr membership(Expr left, int offset) {
        boolean negated = tokens.accept("not");
        if (tokens.accept("similar", "to")) {
            return negatedIf(negated, similar(left, offset));
        }
        tokens.refuse("overlaps");
        if (tokens.accept("between")) {
            return negatedIf(negated, between(left, offset));
        }
        if (!tokens.accept("in")) {
            return like(left, negated, offset);
        }
        if (tokens.seesQueryInParentheses()) {
            return negatedIf(negated, new Expr.Any(offset, left, "=", tokens.parenthesized(queries::query)));
        }
        return negatedIf(negated, new Expr.InList(offset, left, tokens.parenthesizedList(this::term)));
    }

    private Expr between(Expr value, int offset) {
        boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
        Expr first = tighterThan(Precedence.IS);
        tokens.expect("and");
        Expr second = tighterThan(Precedence.MEMBERSHIP);
        Expr ascending = within(value, first, second, offset);
        return symmetric ? new Expr.Or(offset, List.of(ascending, within(value, second, first, offset))) : ascending;
    }

    private static Expr within(Expr value, Expr low, Expr high, int offset) {
        Expr above = new Expr.Operation(offset, ">=", List.of(value, low));
        Expr below = new Expr.Operation(offset, "<=", List.of(value, high));
        return new Expr.And(offset, List.of(above, below));
    }

    private Expr similar(Expr value, int offset) {
        var arguments = new ArrayList<>(List.of(tighterThan(Precedence.MEMBERSHIP)));
        tokens.after("escape", () -> tighterThan(Precedence.MEMBERSHIP)).ifPresent(arguments::add);
        return new Expr.Operation(
                offset, "~", List.of(value, Expr.Invocation.plain(offset, "similar_to_escape", arguments)));
    }

    private Expr like(Expr value, boolean negated, int offset) {
        boolean ignoreCase = tokens.accept("ilike");
        if (!ignoreCase) {
            tokens.expect("like");
        }
        String symbol = (negated ? "!" : "") + (ignoreCase ? "~~*" : "~~");
        if (tokens.seesAny(QUANTIFIERS)) {
            return quantified(value, symbol, offset);
        }
        Expr pattern = tighterThan(Precedence.MEMBERSHIP);
        if (tokens.accept("escape")) {
            pattern =
                    Expr.Invocation.plain(offset, "like_escape", List.of(pattern, tighterThan(Precedence.MEMBERSHIP)));
        }
        return new Expr.Operation(offset, symbol, List.of(value, pattern));
    }

    private Expr collated(Expr value) {
        int offset = tokens.offset();
        if (tokens.accept("at", "time", "zone")) {
            return Expr.Invocation.plain(offset, "timezone", List.of(tighterThan(Precedence.COLLATE), value));
        }
        tokens.expect("collate");
        requirePlainCollation(tokens.name());
        return value instanceof Expr.Reference column ? new Expr.Collated(column.offset(), column) : value;
    }

    /** All text is compared byte by byte, so only the collations that say so may be named. */
    static void requirePlainCollation(Name collation) {
        if (!collation.text().equals("C") && !collation.text().equals("POSIX")) {
            throw SourceError.unsupported(collation.offset(), "collation \"" + collation.text() + "\"");
        }
    }

    private Expr cast(Expr value, int offset) {
        if (!tokens.accept("::")) {
            return subscript(value, offset);
        }
        return new Expr.Cast(offset, value, TypeParser.type(tokens));
    }

    private Expr subscript(Expr array, int offset) {
        tokens.expect("[");
        Expr first = tokens.sees(":") ? new Expr.Numeral(offset, "1") : term();
        Optional<Expr> last = tokens.after(
                ":", () -> tokens.sees("]") ? new Expr.Numeral(offset, Integer.toString(Integer.MAX_VALUE)) : term());
        tokens.expect("]");
        return new Expr.Subscript(offset, array, first, last, tokens.sees("["));
    }

    private static Expr negatedIf(boolean negated, Expr term) {
        return negated ? new Expr.Not(term.offset(), term) : term;
    }
}
