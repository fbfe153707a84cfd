package dev.shunt.sql.scan;

import dev.shunt.sql.syntax.SourceError;

/**
 * Steps through the tokens of part of a text, and throws a {@link SourceError} at a malformed one. Bulk INSERTs pass
 * through here, so it allocates nothing for a token unless asked for its value.
 */
public final class TokenScanner {
    private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

    private final String text;
    private final int limit;
    private TokenKind kind;
    private int start;
    private int end;
    private int integerEnd;

    /** There is no current token until the first {@link #advance()}. */
    public TokenScanner(String text, int from, int limit) {
        this.text = text;
        this.limit = limit;
        this.end = from;
    }

    public TokenKind kind() {
        return kind;
    }

    public int start() {
        return start;
    }

    public int end() {
        return end;
    }

    /** Whether the token is a number with no point and no exponent. */
    public boolean atInteger() {
        return kind == TokenKind.NUMBER && integerEnd == end;
    }

    /** What the token stands for: a word in lower case, and no quotes or escapes. */
    public String value() {
        return switch (kind) {
            case WORD -> Identifiers.ofWord(text.substring(start, end));
            case QUOTED_NAME -> Identifiers.ofQuoted(text.substring(start + 1, end - 1));
            case STRING -> stringValue();
            case PLACEHOLDER -> text.substring(start + 1, end);
            case OPERATOR -> end - start == 2 && text.startsWith("!=", start) ? "<>" : text.substring(start, end);
            case NUMBER, PUNCTUATION, END -> text.substring(start, end);
        };
    }

    public void advance() {
        char next = charAt(end);
        if (next == ',' || next == '(' || next == ')') {
            // Half the tokens of a bulk INSERT take this short way.
            start = end++;
            kind = TokenKind.PUNCTUATION;
            return;
        }
        start = afterBlanks(end);
        end = Math.min(start + 1, limit);
        kind = start == limit ? TokenKind.END : scan(text.charAt(start));
    }

    private TokenKind scan(char first) {
        if (isDigit(first) || (first == '.' && isDigit(charAt(end)))) {
            return number();
        } else if (first == '\'') {
            return string(start, false);
        } else if ((first == 'e' || first == 'E') && charAt(end) == '\'') {
            return string(end, true);
        } else if (isLetter(first)) {
            return word();
        } else if (first == '"') {
            return quotedName();
        } else if (first == '$') {
            return dollar();
        } else if (isOperator(first)) {
            return operator();
        } else if (first == ':' && charAt(end) == ':') {
            end++;
        }
        return TokenKind.PUNCTUATION;
    }

    private TokenKind word() {
        while (isLetter(charAt(end)) || isDigit(charAt(end)) || charAt(end) == '$') {
            end++;
        }
        return TokenKind.WORD;
    }

    private TokenKind quotedName() {
        end = afterQuoted(start, '"', false);
        if (end == start + 2) {
            throw SourceError.syntax(start, "zero-length delimited identifier");
        }
        return TokenKind.QUOTED_NAME;
    }

    /** Strings with only a line break between them are one. */
    private TokenKind string(int opening, boolean escapes) {
        int next = opening;
        do {
            end = afterQuoted(next, '\'', escapes);
            next = afterBlanks(end);
        } while (charAt(next) == '\'' && text.indexOf('\n', end, next) >= 0);
        return TokenKind.STRING;
    }

    private String stringValue() {
        char first = text.charAt(start);
        if (first == '$') {
            int tagLength = text.indexOf('$', start + 1) + 1 - start;
            return text.substring(start + tagLength, end - tagLength);
        } else if (first != '\'') {
            return Escapes.decode(joinPieces(start + 1, true), start);
        }
        boolean hasInnerQuotes = text.indexOf('\'', start + 1) < end - 1;
        return hasInnerQuotes ? joinPieces(start, false) : text.substring(start + 1, end - 1);
    }

    /** Makes one quote of each doubled one, and keeps backslash sequences as they are. */
    private String joinPieces(int opening, boolean escapes) {
        var value = new StringBuilder();
        for (int piece = opening; piece < end; ) {
            int closing = afterQuoted(piece, '\'', escapes) - 1;
            for (int at = piece + 1; at < closing; at++) {
                char next = text.charAt(at);
                if (escapes && next == '\\') {
                    value.append(next).append(text.charAt(++at));
                } else {
                    value.append(next);
                    at += next == '\'' ? 1 : 0;
                }
            }
            piece = afterBlanks(closing + 1);
        }
        return value.toString();
    }

    private TokenKind dollar() {
        if (isDigit(charAt(end))) {
            end = afterDigits(end);
            return TokenKind.PLACEHOLDER;
        }
        while (isLetter(charAt(end)) || isDigit(charAt(end))) {
            end++;
        }
        if (charAt(end) != '$') {
            throw SourceError.syntax(start, "syntax error at or near \"$\"");
        }
        String tag = text.substring(start, ++end);
        int closing = text.indexOf(tag, end, limit);
        if (closing < 0) {
            throw SourceError.syntax(start, "unterminated dollar-quoted string");
        }
        end = closing + tag.length();
        return TokenKind.STRING;
    }

    private TokenKind number() {
        integerEnd = afterDigits(start);
        end = integerEnd;
        if (charAt(end) == '.') {
            end = afterDigits(end + 1);
        }
        if (isLetter(charAt(end))) {
            int exponent = charAt(end + 1) == '+' || charAt(end + 1) == '-' ? end + 2 : end + 1;
            if ((charAt(end) == 'e' || charAt(end) == 'E') && isDigit(charAt(exponent))) {
                end = afterDigits(exponent);
            }
            if (isLetter(charAt(end))) {
                throw SourceError.syntax(start, "trailing junk after numeric literal");
            }
        }
        return TokenKind.NUMBER;
    }

    private TokenKind operator() {
        boolean standard = true;
        for (end = start; isOperator(charAt(end)) && !atPair(end, '-', '-') && !atPair(end, '/', '*'); end++) {
            standard &= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(charAt(end)) < 0;
        }
        // A sign at the end belongs to the operand, so that a<-1 compares with minus one.
        while (standard && end > start + 1 && (charAt(end - 1) == '+' || charAt(end - 1) == '-')) {
            end--;
        }
        return TokenKind.OPERATOR;
    }

    private int afterQuoted(int opening, char quote, boolean escapes) {
        for (int at = text.indexOf(quote, opening + 1, limit); at >= 0; at = text.indexOf(quote, at + 1, limit)) {
            if (escapes && isEscaped(at)) {
                continue;
            }
            if (charAt(++at) != quote) {
                return at;
            }
        }
        throw SourceError.syntax(start, "unterminated quoted " + (quote == '"' ? "identifier" : "string"));
    }

    /** Whether an odd number of backslashes comes before this character of a string. */
    private boolean isEscaped(int index) {
        int first = index;
        while (text.charAt(first - 1) == '\\') {
            first--;
        }
        return (index - first) % 2 == 1;
    }

    private int afterBlanks(int from) {
        int at = from;
        while (true) {
            char next = charAt(at);
            if (next == ' ' || next == '\n' || next == '\t' || next == '\r' || next == '\f') {
                at++;
            } else if (next == '-' && charAt(at + 1) == '-') {
                at = afterLineComment(at);
            } else if (next == '/' && charAt(at + 1) == '*') {
                at = afterBlockComment(at);
            } else {
                return at;
            }
        }
    }

    private int afterLineComment(int from) {
        int at = from;
        while (at < limit && charAt(at) != '\n' && charAt(at) != '\r') {
            at++;
        }
        return at;
    }

    private int afterBlockComment(int from) {
        int at = from;
        int depth = 0;
        do {
            if (at >= limit) {
                throw SourceError.syntax(from, "unterminated /* comment");
            }
            int change = atPair(at, '/', '*') ? 1 : atPair(at, '*', '/') ? -1 : 0;
            depth += change;
            at += change == 0 ? 1 : 2;
        } while (depth > 0);
        return at;
    }

    private int afterDigits(int from) {
        int at = from;
        while (isDigit(charAt(at))) {
            at++;
        }
        return at;
    }

    private boolean atPair(int index, char first, char second) {
        return charAt(index) == first && charAt(index + 1) == second;
    }

    private char charAt(int index) {
        return index < limit ? text.charAt(index) : '\0';
    }

    private static boolean isDigit(char next) {
        return next >= '0' && next <= '9';
    }

    private static boolean isLetter(char next) {
        return (next >= 'a' && next <= 'z') || (next >= 'A' && next <= 'Z') || next == '_' || next > 127;
    }

    private static boolean isOperator(char next) {
        return switch (next) {
            case '+', '-', '*', '/', '<', '>', '=', '~', '!', '@', '#', '%', '^', '&', '|', '`', '?' -> true;
            default -> false;
        };
    }
}
