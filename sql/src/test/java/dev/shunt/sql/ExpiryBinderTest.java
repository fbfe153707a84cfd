package dev.shunt.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryBinderTest {
    private static final String COLUMNS =
            "CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMPTZ, kind TEXT NOT NULL, tag TEXT, price NUMERIC(9, 2) NOT NULL, ratio FLOAT8) ";
    private static final String EVENTS = COLUMNS + "WITH (retention = '90 days', retention_column = at);";

    @Test
    void theIndexHasTheKeyTheTimeAndOnlyWhatTheTotalsNeed() {
        Graph graph = read("CREATE TABLE daily (day DATE PRIMARY KEY, n BIGINT NOT NULL, paid NUMERIC NOT NULL)"
                + " ON EXPIRY ADD SELECT at::date, count(*), sum(price) FROM events GROUP BY 1;" + EVENTS);

        assertThat(graph.views()).extracting(ViewDefinition::name).containsExactly("events_retention_idx");
        assertThat(graph.views().getFirst().fields()).extracting(Field::name).containsExactly("id", "at", "price");
        assertThat(graph.tables()
                        .getFirst()
                        .expiry()
                        .orElseThrow()
                        .rollups()
                        .getFirst()
                        .terms())
                .extracting(Expiry.Term::fold)
                .containsExactly(Expiry.Fold.KEY, Expiry.Fold.COUNT, Expiry.Fold.SUM);
    }

    @Test
    void aTableWhoseKeyBeginsWithTheTimeNeedsNoIndex() {
        assertThat(
                        read("CREATE TABLE t (at DATE, id INT, PRIMARY KEY (at, id)) WITH (retention_column = 'at', retention = '1 year');")
                                .views())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            TIMESTAMPTZ | 1 month | 2026-02-28 01:30:00+00
            TIMESTAMP   | 2 hours | 2026-03-31 08:30:00
            DATE        | 2 hours | 2026-03-31
            DATE        | 11 hours | 2026-03-30
            """)
    void theCutoffIsReckonedInTheGraphsZone(String type, String period, String cutoff) {
        TableDefinition table =
                read("SET TIME ZONE 'Asia/Tokyo'; CREATE TABLE t (at %s) WITH (retention = '%s', retention_column = at);"
                                .formatted(type, period))
                        .tables()
                        .getFirst();
        Type time = table.columns().getFirst().type();

        long position = table.expiry().orElseThrow().cutoffAt(Instant.parse("2026-03-31T01:30:00Z"), time);

        assertThat(ValueText.format(Expiry.valueAt(position, time))).isEqualTo(cutoff);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            retention = '1 day'                                             | both a period and a column
            retention = '90', retention_column = at                         | needs a unit
            retention = '0 s', retention_column = at                        | from 1 second
            retention = '1 month -29 days', retention_column = at           | no negative part
            retention = '2000 years', retention_column = at                 | to 1000 years
            retention = 'soon', retention_column = at                       | invalid input
            retention = '1 day', retention_column = att                     | does not exist
            retention = '1 day', retention_column = id                      | must be a date or a timestamp
            retention = '1 day', retention = '2 days', retention_column = at | more than once
            fillfactor = 70                                                 | is not supported
            """)
    void aBadRetentionIsRefused(String options, String error) {
        assertThatThrownBy(() -> read(COLUMNS + "WITH (" + options + ");")).hasMessageContaining(error);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            k TEXT PRIMARY KEY, v NUMERIC        | kind, avg(price) FROM events GROUP BY 1                     | would not add up
            k TEXT PRIMARY KEY, v BIGINT         | kind, count(DISTINCT tag) FROM events GROUP BY 1            | would not add up
            k TEXT PRIMARY KEY, v BIGINT         | kind, 1 + count(*) FROM events GROUP BY 1                   | would not add up
            k TEXT PRIMARY KEY, v FLOAT8         | kind, sum(ratio) FROM events GROUP BY 1                     | could not hold its total exactly
            k TEXT PRIMARY KEY, v NUMERIC(20, 1) | kind, sum(price) FROM events GROUP BY 1                     | could not hold its total exactly
            k TEXT PRIMARY KEY, v INT            | kind, count(*) FROM events GROUP BY 1                       | could not hold its total exactly
            k TEXT PRIMARY KEY, v TEXT           | kind, max(price) FROM events GROUP BY 1                     | could not hold its total exactly
            k TEXT PRIMARY KEY, v BIGINT         | kind, count(*) FROM events GROUP BY 1 HAVING count(*) > 1   | only totals, WHERE and GROUP BY
            k TEXT PRIMARY KEY, v BIGINT         | kind, count(*) FROM events GROUP BY 1 ORDER BY 1 LIMIT 3         | only totals, WHERE and GROUP BY
            k TEXT PRIMARY KEY, v TEXT           | kind, string_agg(tag, ',') FROM events GROUP BY 1           | ON EXPIRY ADD
            k TEXT PRIMARY KEY, v BIGINT         | kind, count(*) FROM events WHERE at < now() GROUP BY 1      | cannot depend on the time
            k TEXT PRIMARY KEY, v BIGINT         | e.kind, count(*) FROM events e, events f GROUP BY 1         | exactly one table
            k TEXT PRIMARY KEY, v BIGINT         | tag, count(*) FROM events GROUP BY 1                        | cannot be NULL
            k TEXT, v BIGINT PRIMARY KEY         | kind, count(*) FROM events GROUP BY 1                       | the primary key must be
            k TEXT, v BIGINT                     | kind, count(*) FROM events GROUP BY 1                       | needs a primary key
            k TEXT PRIMARY KEY                   | kind, count(*) FROM events GROUP BY 1                       | gives 2 columns
            k TEXT PRIMARY KEY, v BIGINT         | k, count(*) FROM totals GROUP BY 1                          | cycle
            """)
    void totalsThatWouldNotAddUpAreRefused(String columns, String query, String error) {
        assertThatThrownBy(() ->
                        read(EVENTS + "CREATE TABLE totals (%s) ON EXPIRY ADD SELECT %s;".formatted(columns, query)))
                .hasMessageContaining(error);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            coalesce(tag, ''), count(*) FROM events GROUP BY 1
            tag, count(ratio) FROM events WHERE tag IS NOT NULL GROUP BY 1
            'all', count(*) FILTER (WHERE price > 1) FROM events
            to_char(at, 'YYYY-MM'), sum(id) FROM events GROUP BY 1, kind
            """)
    void totalsThatAddUpAreTaken(String query) {
        assertThat(read(EVENTS
                                + "CREATE TABLE totals (k TEXT PRIMARY KEY, v BIGINT NOT NULL) ON EXPIRY ADD SELECT %s;"
                                        .formatted(query))
                        .tables())
                .hasSize(2);
    }

    @Test
    void totalsNeedATableWhoseRowsExpire() {
        assertThatThrownBy(
                        () -> read(
                                COLUMNS
                                        + "; CREATE TABLE t (k TEXT PRIMARY KEY, n BIGINT) ON EXPIRY ADD SELECT kind, count(*) FROM events GROUP BY 1;"))
                .hasMessageContaining("must read a table that has a retention");
    }

    private static Graph read(String sql) {
        return new GraphReader().read(List.of(new SourceFile("graph.sql", sql)));
    }
}
