package dev.shunt.sql.parse;

import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Parses the items of GROUP BY. */
final class GroupingParser {
    private static final int MOST_CUBED = 12;

    /** Far more than the binder allows. It only keeps sets from being written out that would be refused anyway. */
    private static final int MOST_WRITTEN_OUT = 500_000;

    private static final int BYTES_PER_KEY = 16;

    private final Tokens tokens;
    private final TermParser terms;
    private long writtenOut;

    GroupingParser(Tokens tokens, TermParser terms) {
        this.tokens = tokens;
        this.terms = terms;
    }

    Query.GroupingSets item() {
        int offset = tokens.offset();
        return new Query.GroupingSets(offset, tokens.nested(() -> sets(offset)));
    }

    private List<List<Expr>> sets(int offset) {
        if (tokens.accept("grouping", "sets")) {
            return tokens.parenthesizedList(this::item).stream()
                    .flatMap(item -> item.sets().stream())
                    .toList();
        }
        if (tokens.peek(1).is("(") && tokens.accept("rollup")) {
            List<List<Expr>> parts = tokens.parenthesizedList(this::keys);
            return IntStream.rangeClosed(0, parts.size())
                    .mapToObj(dropped -> chosen(parts, part -> part < parts.size() - dropped))
                    .toList();
        }
        if (tokens.peek(1).is("(") && tokens.accept("cube")) {
            List<List<Expr>> parts = tokens.parenthesizedList(this::keys);
            if (parts.size() > MOST_CUBED) {
                throw new SourceError(
                        offset, SqlState.LIMIT_EXCEEDED, "CUBE is limited to " + MOST_CUBED + " elements");
            }
            return IntStream.range(0, 1 << parts.size())
                    .mapToObj(dropped -> chosen(parts, part -> (dropped >> part & 1) == 0))
                    .toList();
        }
        return List.of(keys());
    }

    private List<Expr> keys() {
        if (tokens.accept("(", ")")) {
            return List.of();
        }
        Expr key = terms.term();
        return key instanceof Expr.Row row ? row.parts() : List.of(key);
    }

    private List<Expr> chosen(List<List<Expr>> parts, IntPredicate kept) {
        long keys = parts.size() + parts.stream().mapToLong(List::size).sum();
        writtenOut += keys;
        if (writtenOut > MOST_WRITTEN_OUT) {
            throw new SourceError(
                    tokens.offset(), SqlState.LIMIT_EXCEEDED, "too many grouping sets, or too many keys in them");
        }
        Supervision.reserve(BYTES_PER_KEY * keys);
        return IntStream.range(0, parts.size())
                .filter(kept)
                .mapToObj(parts::get)
                .flatMap(List::stream)
                .toList();
    }
}
