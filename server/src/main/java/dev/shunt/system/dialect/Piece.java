package dev.shunt.system.dialect;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A part of a statement. Brackets are all the structure that the rewriting needs. */
sealed interface Piece {
    String sql();

    /** {@code value} is as {@link TokenScanner#value} gives it. */
    record Token(TokenKind kind, String value, String sql) implements Piece {}

    /** What stands in round or in square brackets. */
    record Group(boolean round, List<Piece> pieces) implements Piece {
        boolean isQuery() {
            return round && !pieces.isEmpty() && pieces.getFirst().is("select");
        }

        @Override
        public String sql() {
            return round ? "(" + join(pieces) + ")" : "[" + join(pieces) + "]";
        }
    }

    /** An operand that has been rewritten. */
    record Done(String sql) implements Piece {}

    /** Whether it is this keyword or symbol. */
    default boolean is(String spelling) {
        return this instanceof Token token && token.sql.equalsIgnoreCase(spelling);
    }

    default boolean isAny(Set<String> words) {
        return this instanceof Token token && token.kind == TokenKind.WORD && words.contains(token.value);
    }

    default Optional<String> name() {
        return this instanceof Token(TokenKind kind, String value, var _)
                        && (kind == TokenKind.WORD || kind == TokenKind.QUOTED_NAME)
                ? Optional.of(value)
                : Optional.empty();
    }

    /** Fails as the lexer does. A bracket that is not closed ends with the text. */
    static List<Piece> parse(String sql) {
        var open = new ArrayDeque<List<Piece>>(List.of(new ArrayList<>()));
        List<Piece> all = open.peek();
        var scanner = new TokenScanner(sql, 0, sql.length());
        for (scanner.advance(); scanner.kind() != TokenKind.END; scanner.advance()) {
            var token = new Token(scanner.kind(), scanner.value(), sql.substring(scanner.start(), scanner.end()));
            if (token.is("(") || token.is("[")) {
                if (open.size() > 100) {
                    throw new SqlException(SqlState.LIMIT_EXCEEDED, "the query nests too deeply");
                }
                var inner = new ArrayList<Piece>();
                open.peek().add(new Group(token.is("("), inner));
                open.push(inner);
            } else if ((token.is(")") || token.is("]")) && open.size() > 1) {
                open.pop();
            } else {
                open.peek().add(token);
            }
        }
        return all;
    }

    static String join(List<Piece> pieces) {
        return pieces.stream().map(Piece::sql).collect(Collectors.joining(" "));
    }

    /** The parts between commas; none if there is nothing. */
    static List<List<Piece>> items(List<Piece> pieces) {
        var items = new ArrayList<List<Piece>>();
        for (int start = 0; start < pieces.size(); ) {
            int end = find(pieces, start, piece -> piece.is(","));
            items.add(pieces.subList(start, end));
            start = end + 1;
        }
        return items;
    }

    /** The first position from {@code start} on that matches, or else the size. */
    static int find(List<Piece> pieces, int start, Predicate<Piece> wanted) {
        return IntStream.range(start, pieces.size())
                .filter(at -> wanted.test(pieces.get(at)))
                .findFirst()
                .orElse(pieces.size());
    }
}
