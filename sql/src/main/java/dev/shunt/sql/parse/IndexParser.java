package dev.shunt.sql.parse;

import dev.shunt.algebra.IndexOrder;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.From;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Ordering;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Parses CREATE INDEX, also as pg_dump writes it. */
final class IndexParser {
    private static final int MOST_KEY_COLUMNS = 32;

    private IndexParser() {}

    /** The tokens stand after the word INDEX, of a statement that began at {@code start}. */
    static Definition.Index parse(Tokens tokens, int start) {
        tokens.accept("concurrently");
        tokens.accept("if", "not", "exists");
        Optional<Name> given = tokens.sees("on") ? Optional.empty() : Optional.of(tokens.name());
        tokens.expect("on");
        tokens.accept("only");
        List<Name> relation = tokens.ownName();
        tokens.after("using", tokens::name)
                .filter(method -> !method.text().equals("btree"))
                .ifPresent(method -> {
                    throw new SourceError(
                            method.offset(),
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "the index method \"%s\" is not supported: every index is ordered, as a btree is"
                                    .formatted(method.text()));
                });
        var queries = new QueryParser(tokens);
        List<Ordering> key = tokens.parenthesizedList(() -> keyColumn(tokens, queries));
        if (key.size() > MOST_KEY_COLUMNS) {
            throw new SourceError(
                    start,
                    SqlState.LIMIT_EXCEEDED,
                    "cannot use more than " + MOST_KEY_COLUMNS + " columns in an index");
        }
        List<Name> included = tokens.after("include", () -> tokens.parenthesizedList(tokens::name))
                .orElse(List.of());
        OptionalInt spread = tokens.accept("with") ? tokens.parenthesized(() -> spread(tokens)) : OptionalInt.empty();
        tokens.refuse("tablespace");
        Optional<Expr> predicate = tokens.after("where", queries.terms()::term);
        Name own = given.orElseGet(() -> new Name(start, defaultName(relation.getLast(), key, included)));
        Name name = new Name(
                own.offset(),
                Tokens.joined(Lists.concatenate(relation.subList(0, relation.size() - 1), List.of(own)))
                        .text());
        return new Definition.Index(
                name,
                new From.Table(Tokens.joined(relation), relation.getLast(), true, Optional.empty()),
                key,
                included,
                spread,
                predicate,
                tokens.textSince(start),
                start);
    }

    private static Ordering keyColumn(Tokens tokens, QueryParser queries) {
        Ordering column = queries.ordering();
        if (tokens.peek().isName() && tokens.peek().text().endsWith("_ops")) {
            throw SourceError.unsupported(
                    tokens.offset(), "the operator class " + tokens.peek().text());
        }
        return column;
    }

    private static OptionalInt spread(Tokens tokens) {
        Name option = tokens.name();
        if (!option.text().equals("spread")) {
            throw SourceError.unsupported(option.offset(), "the index option " + option.text());
        }
        tokens.expect("=");
        Token value = tokens.next();
        if (value.is("all")) {
            return OptionalInt.of(IndexOrder.ALL_SHARDS);
        }
        if (!value.text().matches("[1-9]\\d{0,3}")) {
            throw new SourceError(
                    value.start(),
                    SqlState.INVALID_PARAMETER_VALUE,
                    "spread must be a number of shards from 1 to 9999, or ALL");
        }
        return OptionalInt.of(Integer.parseInt(value.text()));
    }

    private static String defaultName(Name relation, List<Ordering> key, List<Name> included) {
        Stream<String> parts = key.stream().map(column -> switch (Expr.Collated.strip(column.value())) {
            case Expr.Reference reference -> reference.column();
            case Expr.Invocation call -> call.name();
            case Expr _ -> "expr";
        });
        return Stream.concat(parts, included.stream().map(Name::text))
                .collect(Collectors.joining("_", relation.text() + "_", "_idx"));
    }
}
