package dev.shunt.sql.parse;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.Term;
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

    Term term() {
        return tighterThan(Precedence.NONE);
    }

    /** Stops before any operator of the given level or a looser one. */
    Term tighterThan(Precedence bound) {
        return tokens.nested(() -> {
            Term term = prefixed();
            for (var level = Precedence.ofNext(tokens);
                    level.isPresent() && level.get().compareTo(bound) > 0;
                    level = Precedence.ofNext(tokens)) {
                tokens.deepen();
                term = extend(term, level.get());
            }
            return term;
        });
    }

    private Term prefixed() {
        int offset = tokens.offset();
        if (tokens.accept("not")) {
            return new Term.Not(offset, tighterThan(Precedence.NOT));
        }
        if (tokens.sees("-") || tokens.sees("+")) {
            String sign = tokens.next().text();
            Term operand = tighterThan(Precedence.SIGN);
            // The sign joins the numeral, as -2147483648 is an INT although 2147483648 is not.
            if (sign.equals("-") && operand instanceof Term.Numeral numeral) {
                String digits = numeral.digits();
                return new Term.Numeral(offset, digits.startsWith("-") ? digits.substring(1) : "-" + digits);
            }
            return new Term.Operation(offset, sign, List.of(operand));
        }
        if (tokens.peek().kind() == TokenKind.OPERATOR
                && Precedence.ofNext(tokens).orElseThrow() == Precedence.OTHER) {
            return new Term.Operation(offset, tokens.next().text(), List.of(tighterThan(Precedence.OTHER)));
        }
        return operands.operand();
    }

    private Term extend(Term left, Precedence level) {
        int offset = tokens.offset();
        return switch (level) {
            case OR -> new Term.Or(offset, chain(left, "or", level));
            case AND -> new Term.And(offset, chain(left, "and", level));
            case IS -> test(left, offset);
            case MEMBERSHIP -> membership(left, offset);
            case COMPARISON, OTHER, SUM, PRODUCT, POWER -> infix(left, level, offset);
            case COLLATE -> collated(left);
            case CAST -> cast(left, offset);
            case NONE, NOT, SIGN -> throw new IllegalStateException(level + " has no infix operator");
        };
    }

    private List<Term> chain(Term first, String connective, Precedence level) {
        var terms = new ArrayList<>(List.of(first));
        while (tokens.accept(connective)) {
            terms.add(tighterThan(level));
        }
        return List.copyOf(terms);
    }

    private Term infix(Term left, Precedence level, int offset) {
        String symbol = tokens.next().text();
        if (tokens.seesAny(QUANTIFIERS)) {
            return quantified(left, symbol, offset);
        }
        Term right = tighterThan(level);
        if (level == Precedence.COMPARISON && Precedence.ofNext(tokens).equals(Optional.of(level))) {
            throw tokens.unexpected();
        }
        return new Term.Operation(offset, symbol, List.of(left, right));
    }

    private Term quantified(Term left, String symbol, int offset) {
        boolean all = tokens.next().is("all");
        if (!OPPOSITES.containsKey(symbol)) {
            throw SourceError.unsupported(offset, "ANY or ALL with the operator " + symbol);
        }
        if (!tokens.seesQueryInParentheses()) {
            throw SourceError.unsupported(offset, "ANY or ALL over an array");
        }
        Query query = tokens.parenthesized(queries::query);
        return negatedIf(all, new Term.Any(offset, left, all ? OPPOSITES.get(symbol) : symbol, query));
    }

    private Term test(Term left, int offset) {
        Token keyword = tokens.next();
        if (!keyword.is("is")) {
            return new Term.IsNull(offset, left, keyword.is("notnull"));
        }
        boolean negated = tokens.accept("not");
        if (tokens.accept("null")) {
            return new Term.IsNull(offset, left, negated);
        }
        if (tokens.accept("distinct", "from")) {
            return negatedIf(!negated, new Term.NotDistinct(offset, left, tighterThan(Precedence.IS)));
        }
        if (tokens.sees("true") || tokens.sees("false")) {
            return negatedIf(
                    negated,
                    new Term.IsTruth(offset, left, Optional.of(tokens.next().is("true"))));
        }
        tokens.expect("unknown");
        return negatedIf(negated, new Term.IsTruth(offset, left, Optional.empty()));
    }

    private Term membership(Term left, int offset) {
        boolean negated = tokens.accept("not");
        tokens.refuse("similar", "to");
        tokens.refuse("overlaps");
        if (tokens.accept("between")) {
            return negatedIf(negated, between(left, offset));
        }
        if (!tokens.accept("in")) {
            return negatedIf(negated, like(left, offset));
        }
        if (tokens.seesQueryInParentheses()) {
            return negatedIf(negated, new Term.Any(offset, left, "=", tokens.parenthesized(queries::query)));
        }
        return negatedIf(negated, new Term.InList(offset, left, tokens.parenthesizedList(this::term)));
    }

    private Term between(Term value, int offset) {
        boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
        Term first = tighterThan(Precedence.IS);
        tokens.expect("and");
        Term second = tighterThan(Precedence.MEMBERSHIP);
        Term ascending = within(value, first, second, offset);
        return symmetric ? new Term.Or(offset, List.of(ascending, within(value, second, first, offset))) : ascending;
    }

    private static Term within(Term value, Term low, Term high, int offset) {
        Term above = new Term.Operation(offset, ">=", List.of(value, low));
        Term below = new Term.Operation(offset, "<=", List.of(value, high));
        return new Term.And(offset, List.of(above, below));
    }

    private Term like(Term value, int offset) {
        boolean ignoreCase = tokens.accept("ilike");
        if (!ignoreCase) {
            tokens.expect("like");
        }
        if (tokens.seesAny(QUANTIFIERS)) {
            throw SourceError.unsupported(offset, "LIKE with ANY or ALL");
        }
        Term pattern = tighterThan(Precedence.MEMBERSHIP);
        if (tokens.accept("escape")) {
            pattern =
                    Term.Invocation.plain(offset, "like_escape", List.of(pattern, tighterThan(Precedence.MEMBERSHIP)));
        }
        return new Term.Operation(offset, ignoreCase ? "~~*" : "~~", List.of(value, pattern));
    }

    private Term collated(Term value) {
        tokens.refuse("at", "time", "zone");
        tokens.expect("collate");
        requirePlainCollation(tokens.name());
        return value;
    }

    /** All text is compared byte by byte, so only the collations that say so may be named. */
    static void requirePlainCollation(Name collation) {
        if (!collation.text().equals("C") && !collation.text().equals("POSIX")) {
            throw SourceError.unsupported(collation.offset(), "collation \"" + collation.text() + "\"");
        }
    }

    private Term cast(Term value, int offset) {
        if (!tokens.accept("::")) {
            throw SourceError.unsupported(offset, "an array subscript");
        }
        return new Term.Cast(offset, value, TypeParser.type(tokens));
    }

    private static Term negatedIf(boolean negated, Term term) {
        return negated ? new Term.Not(term.offset(), term) : term;
    }
}
