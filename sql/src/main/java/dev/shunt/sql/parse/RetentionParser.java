package dev.shunt.sql.parse;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Interval;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Values;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Parses what may follow the columns of a table. */
final class RetentionParser {
    private static final String PERIOD = "retention";
    private static final String COLUMN = "retention_column";
    private static final Interval SHORTEST = new Interval(0, 0, 1_000_000);
    private static final Interval LONGEST = new Interval(12_000, 0, 0);

    private RetentionParser() {}

    static Optional<Definition.Retention> options(Tokens tokens) {
        int start = tokens.offset();
        if (!tokens.accept("with")) {
            return Optional.empty();
        }
        var options = new HashMap<String, Token>();
        tokens.parenthesizedList(() -> option(tokens, options));
        if (options.size() < 2) {
            throw new SourceError(
                    start,
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a retention needs both a period and a column, as in WITH (retention = '90 days', retention_column = created_at)");
        }
        Token column = options.get(COLUMN);
        return Optional.of(
                new Definition.Retention(new Name(column.start(), column.text()), period(options.get(PERIOD))));
    }

    static Optional<Definition.Rollup> rollup(Tokens tokens) {
        int start = tokens.offset();
        if (!tokens.accept("on", "expiry")) {
            return Optional.empty();
        }
        tokens.expect("add");
        var queries = new QueryParser(tokens);
        Query query = queries.query();
        if (queries.inputs().size() != 1) {
            throw new SourceError(
                    start, SqlState.INVALID_DEFINITION, "ON EXPIRY ADD must read exactly one table, whose rows expire");
        }
        return Optional.of(new Definition.Rollup(query, queries.inputs().getFirst(), start));
    }

    private static Name option(Tokens tokens, Map<String, Token> options) {
        Name name = tokens.name();
        if (!Set.of(PERIOD, COLUMN).contains(name.text())) {
            throw SourceError.unsupported(name.offset(), "the storage option " + name.text());
        }
        tokens.expect("=");
        boolean isBareName = name.text().equals(COLUMN) && tokens.peek().isName();
        if (options.put(name.text(), isBareName ? tokens.next() : tokens.next(TokenKind.STRING)) != null) {
            throw new SourceError(
                    name.offset(),
                    SqlState.INVALID_PARAMETER_VALUE,
                    "parameter \"%s\" specified more than once".formatted(name.text()));
        }
        return name;
    }

    private static Interval period(Token text) {
        var period = (Interval) SourceError.at(text.start(), () -> ValueText.parse(text.text(), Type.INTERVAL));
        // PostgreSQL reads '90' as seconds, and whoever wrote it more likely meant days.
        if (text.text().strip().matches("[+\\d.]+")) {
            throw new SourceError(
                    text.start(), SqlState.INVALID_PARAMETER_VALUE, "a retention needs a unit, as in '90 days'");
        }
        if (period.months() < 0
                || period.days() < 0
                || period.micros() < 0
                || Values.compare(period, SHORTEST) < 0
                || Values.compare(period, LONGEST) > 0) {
            throw new SourceError(
                    text.start(),
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a retention must be from 1 second to 1000 years, and have no negative part");
        }
        return period;
    }
}
