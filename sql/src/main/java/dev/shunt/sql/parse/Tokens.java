package dev.shunt.sql.parse;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cursor over one text's tokens. */
final class Tokens {
    /** Everything after the parser walks trees by recursion, so their height is bounded here. */
    private static final int MAX_DEPTH = 300;

    private static final Set<String> QUERY_STARTS = Keywords.words("select with values table");
    private static final Set<String> QUERY_CONTINUATIONS =
            Keywords.words("union intersect except order limit offset fetch )");

    private static final Set<String> SYSTEM_SCHEMAS = Keywords.words("held shunt pg_catalog information_schema");

    private static final List<String> QUOTE_PREFIXES = List.of("B'", "X'", "U&'", "U&\"");

    private final String text;
    private final List<Token> tokens;
    private int at;
    private int depth;

    Tokens(String text) {
        this.text = text;
        this.tokens = Token.allOf(text);
    }

    Token peek() {
        return tokens.get(at);
    }

    Token peek(int ahead) {
        return tokens.get(Math.min(at + ahead, tokens.size() - 1));
    }

    int offset() {
        return peek().start();
    }

    boolean atEnd() {
        return peek().kind() == TokenKind.END;
    }

    Token next() {
        if (atEnd()) {
            throw unexpected();
        }
        return tokens.get(at++);
    }

    Token next(TokenKind kind) {
        if (peek().kind() != kind) {
            throw unexpected();
        }
        return next();
    }

    /** The text from an offset to the end of the last token taken. */
    String textSince(int offset) {
        return text.substring(offset, tokens.get(at - 1).end());
    }

    /** The blanks and comments between the last token taken and the next. */
    String gap() {
        return text.substring(tokens.get(at - 1).end(), offset());
    }

    boolean sees(String... sequence) {
        for (int ahead = 0; ahead < sequence.length; ahead++) {
            if (!peek(ahead).is(sequence[ahead])) {
                return false;
            }
        }
        return true;
    }

    boolean seesAny(Set<String> spellings) {
        return isAny(peek(), spellings);
    }

    boolean accept(String... sequence) {
        boolean present = sees(sequence);
        at += present ? sequence.length : 0;
        return present;
    }

    void expect(String... sequence) {
        for (String spelling : sequence) {
            if (!accept(spelling)) {
                throw unexpected();
            }
        }
    }

    /** Refuses the clause that starts with these keywords, if it comes next. */
    void refuse(String... keywords) {
        if (sees(keywords)) {
            throw SourceError.unsupported(offset(), String.join(" ", keywords).toUpperCase(Locale.ROOT));
        }
    }

    /** Refuses {@code B'01'}, {@code X'1f'} and {@code U&'...'}, which are scanned as a word and what follows it. */
    void refusePrefixedQuote() {
        for (String prefix : QUOTE_PREFIXES) {
            if (text.regionMatches(true, offset(), prefix, 0, prefix.length())) {
                throw SourceError.unsupported(offset(), prefix + "..." + prefix.charAt(prefix.length() - 1));
            }
        }
    }

    SourceError unexpected() {
        String place = atEnd() ? "end of input" : "or near \"" + text.substring(offset(), peek().end()) + "\"";
        return SourceError.syntax(offset(), "syntax error at " + place);
    }

    Name name() {
        if (!peek().isName()) {
            throw unexpected();
        }
        return label();
    }

    /** A name in a place where even a reserved word is allowed. */
    Name label() {
        Token token = next(peek().kind() == TokenKind.WORD ? TokenKind.WORD : TokenKind.QUOTED_NAME);
        return new Name(token.start(), token.text());
    }

    /** The name of a table or view, in its parts. A database before the schema means nothing, but "held" does. */
    List<Name> qualifiedName() {
        var parts = new ArrayList<>(List.of(name()));
        while (parts.size() < 3 && accept(".")) {
            parts.add(label());
        }
        return withoutDatabase(parts);
    }

    static List<Name> withoutDatabase(List<Name> parts) {
        int count = parts.size();
        int kept = count >= 3 && parts.get(count - 3).text().equals("held") ? 3 : Math.min(2, count);
        return parts.subList(count - kept, count);
    }

    /** As one name, in which any schema but "public" stands before a dot. */
    static Name joined(List<Name> parts) {
        List<Name> kept = IntStream.range(0, parts.size())
                .filter(part ->
                        part != parts.size() - 2 || !parts.get(part).text().equals("public"))
                .mapToObj(parts::get)
                .toList();
        return new Name(kept.getFirst().offset(), kept.stream().map(Name::text).collect(Collectors.joining(".")));
    }

    /** The name of a table or view that is defined or written, which cannot be in one of the system's schemas. */
    List<Name> ownName() {
        List<Name> parts = qualifiedName();
        if (parts.size() > 1) {
            requireOwn(parts.getFirst());
        }
        return parts;
    }

    Name ownSchema() {
        Name schema = name();
        requireOwn(schema);
        return schema;
    }

    private static void requireOwn(Name schema) {
        if (SYSTEM_SCHEMAS.contains(schema.text())) {
            throw SourceError.unsupported(schema.offset(), "changing the schema \"" + schema.text() + "\"");
        }
    }

    /** Goes to the end of the statement. */
    void skipStatement() {
        while (!atEnd() && !sees(";")) {
            at++;
        }
        depth = 0;
    }

    /** Names in parentheses, or none if no parenthesis comes next. */
    List<Name> optionalNames() {
        return sees("(") ? parenthesizedList(this::name) : List.of();
    }

    <T> Optional<T> after(String keyword, Supplier<T> rule) {
        return accept(keyword) ? Optional.of(rule.get()) : Optional.empty();
    }

    <T> List<T> list(Supplier<T> rule) {
        var items = new ArrayList<T>();
        do {
            items.add(rule.get());
        } while (accept(","));
        return List.copyOf(items);
    }

    <T> T parenthesized(Supplier<T> rule) {
        expect("(");
        T inner = rule.get();
        expect(")");
        return inner;
    }

    <T> List<T> parenthesizedList(Supplier<T> rule) {
        return parenthesized(() -> list(rule));
    }

    /** Runs a rule one level further down the tree. */
    <T> T nested(Supplier<T> rule) {
        int before = depth;
        deepen();
        T result = rule.get();
        depth = before;
        return result;
    }

    /** Counts one more link of a chain such as a + b + c, until the enclosing {@link #nested} rule ends. */
    void deepen() {
        if (++depth > MAX_DEPTH) {
            throw new SourceError(
                    offset(), SqlState.LIMIT_EXCEEDED, "the statement nests more than " + MAX_DEPTH + " levels deep");
        }
    }

    /** Tells {@code ((SELECT 1) UNION SELECT 2)} from {@code ((SELECT 1) + 2)}, without backtracking. */
    boolean seesQueryInParentheses() {
        int opened = 0;
        while (peek(opened).is("(")) {
            opened++;
        }
        if (opened == 0 || !isAny(peek(opened), QUERY_STARTS)) {
            return false;
        }
        int open = opened;
        for (int ahead = opened; opened > 1 && peek(ahead).kind() != TokenKind.END; ahead++) {
            open += peek(ahead).is("(") ? 1 : peek(ahead).is(")") ? -1 : 0;
            if (open < opened) {
                opened = open;
                if (!isAny(peek(ahead + 1), QUERY_CONTINUATIONS)) {
                    return false;
                }
            }
        }
        return true;
    }

    boolean seesQuery() {
        return seesAny(QUERY_STARTS) || sees("(");
    }

    private static boolean isAny(Token token, Set<String> spellings) {
        return spellings.contains(token.text()) && token.is(token.text());
    }
}
