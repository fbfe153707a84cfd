package dev.shunt.session.syntax;

import dev.shunt.sql.LocatedException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Steps through PostgreSQL's tokens. It allocates nothing for a token unless asked for its text. */
public final class Lexer {
    public enum Token {
        WORD,
        QUOTED_NAME,
        STRING,
        ESCAPE_STRING,
        DOLLAR_STRING,
        INTEGER,
        DECIMAL,
        PARAMETER,
        /** Any other single character. */
        SYMBOL,
        END
    }

    private final String script;
    private final int limit;
    private Token token;
    private int start;
    private int end;

    public Lexer(Span span) {
        script = span.script();
        limit = span.end();
        end = span.start();
        advance();
    }

    public Token token() {
        return token;
    }

    /** Where the current token starts in the whole script. */
    public int start() {
        return start;
    }

    public boolean atEnd() {
        return token == Token.END;
    }

    public boolean at(char symbol) {
        return token == Token.SYMBOL && script.charAt(start) == symbol;
    }

    public boolean at(String word) {
        return token == Token.WORD
                && end - start == word.length()
                && script.regionMatches(true, start, word, 0, end - start);
    }

    public boolean atName() {
        return token == Token.WORD || token == Token.QUOTED_NAME;
    }

    public boolean atString() {
        return token == Token.STRING || token == Token.ESCAPE_STRING || token == Token.DOLLAR_STRING;
    }

    /** Whether the current token is followed by this character with no space between. */
    public boolean touches(char next) {
        return charAt(end) == next;
    }

    public boolean accept(char symbol) {
        return advanceIf(at(symbol));
    }

    public boolean accept(String word) {
        return advanceIf(at(word));
    }

    public void expect(char symbol) {
        require(accept(symbol));
    }

    public void expect(String... words) {
        for (String word : words) {
            require(accept(word));
        }
    }

    public void require(boolean wellFormed) {
        if (!wellFormed) {
            throw unexpected();
        }
    }

    public LocatedException unexpected() {
        String place =
                atEnd() ? "end of input" : "or near \"" + script.substring(start, Math.min(end, start + 60)) + '"';
        return error(SqlState.SYNTAX_ERROR, "syntax error at " + place);
    }

    public LocatedException error(SqlState state, String message) {
        return new LocatedException(state, message, script.codePointCount(0, start) + 1);
    }

    public String name() {
        require(atName());
        return take();
    }

    /** A table's name, which may be qualified by the one schema that there is. */
    public String tableName() {
        String name = name();
        return name.equals("public") && accept('.') ? name() : name;
    }

    /** One or more items with commas between. */
    public <T> List<T> list(Supplier<T> item) {
        var items = new ArrayList<T>();
        do {
            items.add(item.get());
        } while (accept(','));
        return items;
    }

    public <T> List<T> parenthesized(Supplier<T> item) {
        expect('(');
        List<T> items = list(item);
        expect(')');
        return items;
    }

    /** Steps past the current token and gives what it stands for: words in lower case, and no quotes or escapes. */
    public String take() {
        String value = switch (token) {
            case WORD -> Text.foldCase(script.substring(start, end));
            case QUOTED_NAME -> script.substring(start + 1, end - 1).replace("\"\"", "\"");
            case STRING -> script.substring(start + 1, end - 1).replace("''", "'");
            case ESCAPE_STRING -> Text.unescapeLiteral(script.substring(start + 2, end - 1));
            case DOLLAR_STRING -> {
                int tagLength = script.indexOf('$', start + 1) + 1 - start;
                yield script.substring(start + tagLength, end - tagLength);
            }
            case PARAMETER -> script.substring(start + 1, end);
            case INTEGER, DECIMAL, SYMBOL -> script.substring(start, end);
            case END -> throw unexpected();
        };
        advance();
        return value;
    }

    public void advance() {
        skipBlanks();
        end = Math.min(start + 1, limit);
        token = start == limit ? Token.END : scan(script.charAt(start));
    }

    private boolean advanceIf(boolean matches) {
        if (matches) {
            advance();
        }
        return matches;
    }

    private Token scan(char first) {
        if (isDigit(first) || (first == '.' && isDigit(charAt(end)))) {
            return number();
        } else if (first == '\'' || first == '"') {
            closeQuote(first, false);
            return first == '"' ? Token.QUOTED_NAME : Token.STRING;
        } else if ((first == 'e' || first == 'E') && charAt(end) == '\'') {
            end++;
            closeQuote('\'', true);
            return Token.ESCAPE_STRING;
        } else if (isLetter(first)) {
            while (isLetter(charAt(end)) || isDigit(charAt(end)) || charAt(end) == '$') {
                end++;
            }
            return Token.WORD;
        }
        return first == '$' ? dollar() : Token.SYMBOL;
    }

    private Token number() {
        int wholeEnd = afterDigits(start);
        end = charAt(wholeEnd) == '.' ? afterDigits(wholeEnd + 1) : wholeEnd;
        if (charAt(end) == 'e' || charAt(end) == 'E') {
            int exponent = charAt(end + 1) == '-' || charAt(end + 1) == '+' ? end + 2 : end + 1;
            if (isDigit(charAt(exponent))) {
                end = afterDigits(exponent);
            }
        }
        return end == wholeEnd ? Token.INTEGER : Token.DECIMAL;
    }

    private Token dollar() {
        if (isDigit(charAt(end))) {
            end = afterDigits(end);
            return Token.PARAMETER;
        }
        int tagEnd = end;
        while (isLetter(charAt(tagEnd)) || isDigit(charAt(tagEnd))) {
            tagEnd++;
        }
        if (charAt(tagEnd) != '$') {
            return Token.SYMBOL;
        }
        String tag = script.substring(start, tagEnd + 1);
        int closing = script.indexOf(tag, tagEnd + 1, limit);
        if (closing < 0) {
            throw error(SqlState.SYNTAX_ERROR, "unterminated dollar-quoted string");
        }
        end = closing + tag.length();
        return Token.DOLLAR_STRING;
    }

    private void closeQuote(char quote, boolean backslashEscapes) {
        while (end < limit) {
            char next = script.charAt(end++);
            if (next == quote && charAt(end) != quote) {
                return;
            } else if (next == quote || (backslashEscapes && next == '\\')) {
                end++;
            }
        }
        throw error(SqlState.SYNTAX_ERROR, "unterminated quoted " + (quote == '"' ? "identifier" : "string"));
    }

    private void skipBlanks() {
        for (start = end; start < limit; start++) {
            char next = script.charAt(start);
            if (next == '-' && charAt(start + 1) == '-') {
                while (start + 1 < limit && charAt(start) != '\n' && charAt(start) != '\r') {
                    start++;
                }
            } else if (next == '/' && charAt(start + 1) == '*') {
                start = lastOfBlockComment();
            } else if (next != ' ' && next != '\n' && next != '\t' && next != '\r' && next != '\f') {
                return;
            }
        }
    }

    private int lastOfBlockComment() {
        int depth = 0;
        for (int at = start; at < limit; at++) {
            if (charAt(at) == '/' && charAt(at + 1) == '*') {
                depth++;
                at++;
            } else if (charAt(at) == '*' && charAt(at + 1) == '/') {
                at++;
                if (--depth == 0) {
                    return at;
                }
            }
        }
        throw error(SqlState.SYNTAX_ERROR, "unterminated /* comment");
    }

    private int afterDigits(int from) {
        int at = from;
        while (isDigit(charAt(at))) {
            at++;
        }
        return at;
    }

    private char charAt(int index) {
        return index < limit ? script.charAt(index) : '\0';
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }

    private static boolean isLetter(char c) {
        return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
    }
}
