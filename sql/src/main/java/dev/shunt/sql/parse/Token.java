package dev.shunt.sql.parse;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.value.Quoting;
import java.util.ArrayList;
import java.util.List;

/** {@code text} has its quotes and escapes removed; a word is in lower case. */
record Token(TokenKind kind, String text, int start, int end) {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** The last token is END, and stands where the one before it ends. */
    static List<Token> allOf(String source) {
        var scanner = new TokenScanner(source, source.startsWith(BYTE_ORDER_MARK) ? 1 : 0, source.length());
        var tokens = new ArrayList<Token>();
        for (scanner.advance(); scanner.kind() != TokenKind.END; scanner.advance()) {
            tokens.add(new Token(scanner.kind(), scanner.value(), scanner.start(), scanner.end()));
        }
        int end = tokens.isEmpty() ? 0 : tokens.getLast().end();
        tokens.add(new Token(TokenKind.END, "", end, end));
        return tokens;
    }

    /** Whether this is the given keyword, operator or punctuation. */
    boolean is(String spelling) {
        return (kind == TokenKind.WORD || kind == TokenKind.OPERATOR || kind == TokenKind.PUNCTUATION)
                && text.equals(spelling);
    }

    /** Whether this can name a table or a column. */
    boolean isName() {
        return kind == TokenKind.QUOTED_NAME || (kind == TokenKind.WORD && !Quoting.RESERVED.contains(text));
    }
}
