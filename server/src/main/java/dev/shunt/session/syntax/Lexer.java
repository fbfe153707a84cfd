package dev.shunt.session.syntax;

import dev.shunt.sql.LocatedException;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** What a small grammar asks of a {@link TokenScanner}. Its errors are located in the whole text that the client sent. */
public final class Lexer {
    private static final int MAX_QUOTED_LENGTH = 60;

    private final String script;
    private final TokenScanner scanner;

    public Lexer(Span span) {
        script = span.script();
        scanner = new TokenScanner(script, span.start(), span.end());
        advance();
    }

    public TokenKind token() {
        return scanner.kind();
    }

    /** Where the current token starts in the whole script. */
    public int start() {
        return scanner.start();
    }

    public boolean atEnd() {
        return token() == TokenKind.END;
    }

    /** Whether the current token is this one character of punctuation, or this operator. */
    public boolean at(char symbol) {
        return length() == 1 && script.charAt(start()) == symbol;
    }

    /** Whether the current token is this keyword, or this longer symbol. */
    public boolean at(String spelling) {
        return length() == spelling.length() && script.regionMatches(true, start(), spelling, 0, length());
    }

    public boolean atName() {
        return token() == TokenKind.WORD || token() == TokenKind.QUOTED_NAME;
    }

    public boolean atString() {
        return token() == TokenKind.STRING;
    }

    public boolean atNumber() {
        return token() == TokenKind.NUMBER;
    }

    public boolean atInteger() {
        return scanner.atInteger();
    }

    /** Whether the current token is followed by this character with no space between. */
    public boolean touches(char next) {
        return scanner.end() < script.length() && script.charAt(scanner.end()) == next;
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
        String quoted = script.substring(start(), start() + Math.min(length(), MAX_QUOTED_LENGTH));
        String place = atEnd() ? "end of input" : "or near \"" + quoted + '"';
        return error(SqlState.SYNTAX_ERROR, "syntax error at " + place);
    }

    public LocatedException error(SqlState state, String message) {
        return errorAt(start(), state, message);
    }

    public String name() {
        require(atName());
        return take();
    }

    /** A table's name, with its schema before a dot unless that is public. */
    public WrittenName tableName() {
        String name = name();
        return accept('.')
                ? new WrittenName(name.equals("public") ? name() : name + "." + name(), true)
                : new WrittenName(name, false);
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
        require(!atEnd());
        try {
            String value = scanner.value();
            scanner.advance();
            return value;
        } catch (SourceError error) {
            throw errorAt(error.offset(), error.state(), error.getMessage());
        }
    }

    public void advance() {
        try {
            scanner.advance();
        } catch (SourceError error) {
            throw errorAt(error.offset(), error.state(), error.getMessage());
        }
    }

    private boolean advanceIf(boolean matches) {
        if (matches) {
            advance();
        }
        return matches;
    }

    private int length() {
        return scanner.end() - scanner.start();
    }

    private LocatedException errorAt(int offset, SqlState state, String message) {
        return new LocatedException(state, message, script.codePointCount(0, offset) + 1);
    }
}
