package dev.shunt.sql.parse;

import java.util.Optional;
import java.util.Set;

/** PostgreSQL's levels, from the loosest. */
enum Precedence {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    /** BETWEEN, IN and LIKE. */
    MEMBERSHIP,
    /** Every operator without a level of its own, such as {@code ||}. */
    OTHER,
    SUM,
    PRODUCT,
    POWER,
    COLLATE,
    SIGN,
    CAST;

    private static final Set<String> NEGATABLE = Keywords.words("between in like ilike similar");

    /** The level of the infix or postfix operator that comes next, if one does. */
    static Optional<Precedence> ofNext(Tokens tokens) {
        Token token = tokens.peek();
        return switch (token.kind()) {
            case OPERATOR -> Optional.of(ofSymbol(token.text()));
            case WORD -> ofWord(token.text(), tokens.peek(1));
            case PUNCTUATION -> token.is("::") || token.is("[") ? Optional.of(CAST) : Optional.empty();
            case QUOTED_NAME, STRING, NUMBER, PLACEHOLDER, END -> Optional.empty();
        };
    }

    private static Precedence ofSymbol(String symbol) {
        return switch (symbol) {
            case "=", "<>", "<", "<=", ">", ">=" -> COMPARISON;
            case "+", "-" -> SUM;
            case "*", "/", "%" -> PRODUCT;
            case "^" -> POWER;
            default -> OTHER;
        };
    }

    private static Optional<Precedence> ofWord(String word, Token following) {
        return switch (word) {
            case "or" -> Optional.of(OR);
            case "and" -> Optional.of(AND);
            case "is", "isnull", "notnull" -> Optional.of(IS);
            case "collate" -> Optional.of(COLLATE);
            case "at" -> following.is("time") ? Optional.of(COLLATE) : Optional.empty();
            case "overlaps" -> Optional.of(MEMBERSHIP);
            case "similar" -> following.is("to") ? Optional.of(MEMBERSHIP) : Optional.empty();
            default ->
                NEGATABLE.contains(word.equals("not") ? following.text() : word)
                        ? Optional.of(MEMBERSHIP)
                        : Optional.empty();
        };
    }
}
