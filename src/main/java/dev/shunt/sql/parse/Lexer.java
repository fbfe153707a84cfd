package dev.shunt.sql.parse;

import dev.shunt.sql.parse.Token.Kind;
import dev.shunt.sql.syntax.SourceError;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

final class Lexer {
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";
    private static final int MAX_NAME_BYTES = 63;
    private static final char BYTE_ORDER_MARK = 0xFEFF;

    private final String text;
    private int at;

    private Lexer(String text) {
        this.text = text;
        this.at = charAt(0) == BYTE_ORDER_MARK ? 1 : 0;
    }

    /** The last token is END. */
    static List<Token> tokenize(String text) {
        var lexer = new Lexer(text);
        var tokens = new ArrayList<Token>();
        for (lexer.skipBlanks(); lexer.at < text.length(); lexer.skipBlanks()) {
            tokens.add(lexer.next());
        }
        int end = tokens.isEmpty() ? 0 : tokens.getLast().end();
        tokens.add(new Token(Kind.END, "", end, end));
        return tokens;
    }

    private Token next() {
        char first = charAt(at);
        if (first == '\'' || ((first == 'e' || first == 'E') && charAt(at + 1) == '\'')) {
            return string();
        }
        if (isLetter(first)) {
            return word();
        }
        if (isDigit(first) || (first == '.' && isDigit(charAt(at + 1)))) {
            return number();
        }
        if (first == '"') {
            return quotedName();
        }
        if (first == '$') {
            return isDigit(charAt(at + 1)) ? placeholder() : dollarString();
        }
        if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
            return operator();
        }
        int start = at;
        at += text.startsWith("::", at) ? 2 : 1;
        return new Token(Kind.PUNCTUATION, text.substring(start, at), start, at);
    }

    private void skipBlanks() {
        while (true) {
            if (isBlank(charAt(at))) {
                at++;
            } else if (text.startsWith("--", at)) {
                while (at < text.length() && charAt(at) != '\n' && charAt(at) != '\r') {
                    at++;
                }
            } else if (text.startsWith("/*", at)) {
                skipBlockComment();
            } else {
                return;
            }
        }
    }

    private void skipBlockComment() {
        int start = at;
        int depth = 0;
        do {
            if (at >= text.length()) {
                throw SourceError.syntax(start, "unterminated /* comment");
            }
            int change = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
            depth += change;
            at += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private Token word() {
        int start = at;
        var word = new StringBuilder();
        for (char next = charAt(at); isLetter(next) || isDigit(next) || next == '$'; next = charAt(++at)) {
            // PostgreSQL folds only ASCII letters.
            word.append(next >= 'A' && next <= 'Z' ? Character.toLowerCase(next) : next);
        }
        return new Token(Kind.WORD, truncate(word.toString()), start, at);
    }

    private Token quotedName() {
        int start = at;
        String name = quoted('"', false);
        if (name.isEmpty()) {
            throw SourceError.syntax(start, "zero-length delimited identifier");
        }
        return new Token(Kind.QUOTED_NAME, truncate(name), start, at);
    }

    private static String truncate(String name) {
        String kept = name.substring(0, Math.min(name.length(), MAX_NAME_BYTES + 1));
        while (kept.length() > MAX_NAME_BYTES / 3 && kept.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
            kept = kept.substring(0, kept.offsetByCodePoints(kept.length(), -1));
        }
        return kept;
    }

    private Token string() {
        int start = at;
        boolean escapes = charAt(at) != '\'';
        at += escapes ? 1 : 0;
        var value = new StringBuilder();
        do {
            value.append(quoted('\'', escapes));
        } while (continuesOnNextLine());
        return new Token(Kind.STRING, escapes ? Escapes.decode(value.toString(), start) : value.toString(), start, at);
    }

    /** Two strings with only a line break between them are one. */
    private boolean continuesOnNextLine() {
        int end = at;
        skipBlanks();
        if (charAt(at) == '\'' && text.substring(end, at).indexOf('\n') >= 0) {
            return true;
        }
        at = end;
        return false;
    }

    private String quoted(char quote, boolean keepEscapes) {
        int start = at++;
        var content = new StringBuilder();
        while (at < text.length()) {
            char next = text.charAt(at++);
            if (next == quote) {
                if (charAt(at) != quote) {
                    return content.toString();
                }
                at++;
            }
            content.append(next);
            if (keepEscapes && next == '\\') {
                content.append(charAt(at++));
            }
        }
        throw SourceError.syntax(start, "unterminated quoted " + (quote == '"' ? "identifier" : "string"));
    }

    private Token dollarString() {
        int start = at++;
        while (isLetter(charAt(at)) || isDigit(charAt(at))) {
            at++;
        }
        if (charAt(at) != '$') {
            throw SourceError.syntax(start, "syntax error at or near \"$\"");
        }
        String delimiter = text.substring(start, ++at);
        int end = text.indexOf(delimiter, at);
        if (end < 0) {
            throw SourceError.syntax(start, "unterminated dollar-quoted string");
        }
        String value = text.substring(at, end);
        at = end + delimiter.length();
        return new Token(Kind.STRING, value, start, at);
    }

    private Token placeholder() {
        int start = at++;
        skipDigits();
        return new Token(Kind.PLACEHOLDER, text.substring(start + 1, at), start, at);
    }

    private Token number() {
        int start = at;
        skipDigits();
        if (charAt(at) == '.') {
            at++;
            skipDigits();
        }
        int exponent = charAt(at + 1) == '+' || charAt(at + 1) == '-' ? at + 2 : at + 1;
        if ((charAt(at) == 'e' || charAt(at) == 'E') && isDigit(charAt(exponent))) {
            at = exponent;
            skipDigits();
        }
        if (isLetter(charAt(at))) {
            throw SourceError.syntax(start, "trailing junk after numeric literal");
        }
        return new Token(Kind.NUMBER, text.substring(start, at), start, at);
    }

    private Token operator() {
        int start = at;
        boolean standard = true;
        do {
            standard &= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(charAt(at++)) < 0;
        } while (OPERATOR_CHARACTERS.indexOf(charAt(at)) >= 0
                && !text.startsWith("--", at)
                && !text.startsWith("/*", at));
        // A sign at the end belongs to the operand, so that a<-1 compares with minus one.
        while (standard && at > start + 1 && (charAt(at - 1) == '+' || charAt(at - 1) == '-')) {
            at--;
        }
        String symbol = text.substring(start, at);
        return new Token(Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol, start, at);
    }

    private void skipDigits() {
        while (isDigit(charAt(at))) {
            at++;
        }
    }

    private char charAt(int index) {
        return index < text.length() ? text.charAt(index) : '\0';
    }

    private static boolean isBlank(char next) {
        return next == ' ' || next == '\t' || next == '\n' || next == '\r' || next == '\f';
    }

    private static boolean isDigit(char next) {
        return next >= '0' && next <= '9';
    }

    private static boolean isLetter(char next) {
        return (next >= 'a' && next <= 'z') || (next >= 'A' && next <= 'Z') || next == '_' || next > 127;
    }
}
