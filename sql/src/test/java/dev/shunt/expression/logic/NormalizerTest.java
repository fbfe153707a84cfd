package dev.shunt.expression.logic;

import static dev.shunt.expression.SampleTable.fails;
import static dev.shunt.expression.SampleTable.outcome;
import static dev.shunt.expression.SampleTable.parse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.RandomExpressions;
import dev.shunt.expression.SampleTable;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NormalizerTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            i + (1 + 2)                                 ; 3 + i
            n > 1.50                                    ; 1.5 < n
            NOT (i < j OR b)                            ; NOT b AND j <= i
            b AND (c AND b)                             ; c AND b AND TRUE
            t = 'b' OR t = 'a' OR 'c' = t               ; t IN ('c', 'a', 'b', 'a')
            t <> 'a' AND t <> 'b'                       ; t NOT IN ('b', 'a')
            i BETWEEN 1 AND 3                           ; i <= 3 AND i >= 1
            i::bigint = 2.0                             ; i = 2
            b = TRUE                                    ; b
            m::numeric(10,2) * n                        ; n * m
            CASE WHEN i IS NULL THEN 0 ELSE i END       ; coalesce(i, NULL, 0, j)
            date_trunc('month', ts::date)::date         ; date_trunc('MONTHS', ts)::date
            date_trunc('day', ts)::date                 ; ts::date
            date_trunc('year', date_trunc('month', d)::date) ; date_trunc('year', d)
            extract(year from ts::date)                 ; extract(year from ts)
            """)
    void unifiesEquivalentWording(String first, String second) {
        assertThat(Normalizer.normalize(parse(first))).isEqualTo(Normalizer.normalize(parse(second)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            n * 1.0                                     ; n * 1.00
            greatest(n, m)                              ; greatest(m, n)
            i + j                                       ; i::bigint + j
            b OR NOT b                                  ; TRUE
            date_trunc('month', date_trunc('week', ts)) ; date_trunc('month', ts)
            """)
    void keepsApartWhatDiffers(String first, String second) {
        assertThat(Normalizer.normalize(parse(first))).isNotEqualTo(Normalizer.normalize(parse(second)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"any", "filter", "timestamp"})
    void keepsTypeValueAndFailure(String sort) {
        List<Object[]> rows = SampleTable.rows(60);
        for (String sql : new RandomExpressions().take(4000, sort, 4)) {
            Expression written = parse(sql);
            Expression normal = Normalizer.normalize(written);
            assertThat(normal.type()).as(sql).isEqualTo(written.type());
            assertThat(behaviour(normal, rows)).as(sql).isEqualTo(behaviour(written, rows));
            assertThat(Normalizer.normalize(normal))
                    .as("normalizing %s again", sql)
                    .isEqualTo(normal);
        }
    }

    private static List<String> behaviour(Expression expression, List<Object[]> rows) {
        Evaluator lenient = Evaluator.lenient(expression);
        Evaluator strict = Evaluator.strict(expression);
        return rows.stream()
                .map(row -> outcome(lenient, row) + (fails(strict, row) ? " fails" : ""))
                .toList();
    }
}
