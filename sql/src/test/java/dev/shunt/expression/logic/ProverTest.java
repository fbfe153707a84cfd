package dev.shunt.expression.logic;

import static dev.shunt.expression.SampleTable.parse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.RandomExpressions;
import dev.shunt.expression.SampleTable;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProverTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            t <> 'paid' AND t = 'disputed'  ; t = 'disputed'                ; true  ; true
            n > 10                          ; n >= 5                        ; true  ; false
            i > 5                           ; i >= 6                        ; true  ; true
            n > 5                           ; n >= 6                        ; false ; true
            i > 5                           ; i >= 7                        ; false ; true
            d > '2024-01-01'                ; d >= '2024-01-03'             ; false ; true
            t IN ('a', 'b')                 ; t NOT IN ('c', 'd')           ; true  ; false
            n + m > 0                       ; m IS NOT NULL                 ; true  ; false
            i < j                           ; j <> i                        ; true  ; false
            b IS TRUE                       ; coalesce(b, FALSE)            ; true  ; true
            b IS NOT TRUE                   ; NOT b                         ; false ; true
            coalesce(i, 0) > 3              ; i > 3                         ; true  ; true
            t LIKE 'a%' AND b               ; t LIKE 'a%' OR c              ; true  ; false
            n > 1.5 * m                     ; n > 1.25 * m                  ; false ; false
            b AND t <> 'x' OR b AND t = 'x' ; b                             ; true  ; false
            n / m IS NULL                   ; n IS NULL OR m IS NULL        ; false ; true
            """)
    void decidesImplication(String first, String second, boolean forwards, boolean backwards) {
        assertThat(Prover.implies(parse(first), parse(second))).isEqualTo(forwards);
        assertThat(Prover.implies(parse(second), parse(first))).isEqualTo(backwards);
    }

    @Test
    void casesAreCompleteOnlyWithoutNull() {
        Expression split = parse("b AND t <> 'x' OR b AND t = 'x'");
        assertThat(Prover.equivalent(split, parse("b"))).isFalse();
        assertThat(Prover.equivalent(
                        split, parse("b"), index -> index == SampleTable.names().indexOf("t")))
                .isTrue();
    }

    @Test
    void givesUpOnAHardQuestion() {
        // Twelve pigeons in eleven holes: impossible, but only a search of exponential length can tell.
        var clauses = new ArrayList<Expression>();
        for (int pigeon = 0; pigeon < 12; pigeon++) {
            clauses.add(Expressions.or(IntStream.range(11 * pigeon, 11 * pigeon + 11)
                    .mapToObj(ProverTest::flag)
                    .toList()));
        }
        for (int voter = 0; voter < 12 * 11; voter++) {
            for (int rival = voter % 11; rival < voter; rival += 11) {
                clauses.add(Expressions.not(Expressions.and(List.of(flag(voter), flag(rival)))));
            }
        }
        assertThat(Prover.disjoint(Expressions.and(clauses), Expression.TRUE)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"filter, false", "filter, true", "bool, false"})
    void noRowRefutesAProof(String sort, boolean firstIntegerNeverNull) {
        int column = SampleTable.names().indexOf("i");
        IntPredicate neverNull = index -> firstIntegerNeverNull && index == column;
        List<Object[]> rows = SampleTable.rows(3000).stream()
                .filter(row -> !firstIntegerNeverNull || row[column] != null)
                .toList();
        List<String> filters = new RandomExpressions().take(150, sort, 3);
        List<Expression> parsed = filters.stream().map(SampleTable::parse).toList();
        List<BitSet> passing =
                parsed.stream().map(filter -> passing(filter, rows)).toList();
        int proofs = 0;
        for (int a = 0; a < filters.size(); a++) {
            for (int b = 0; b < filters.size(); b++) {
                String pair = filters.get(a) + " and " + filters.get(b);
                if (Prover.implies(parsed.get(a), parsed.get(b), neverNull)) {
                    assertThat(passing.get(a).stream().allMatch(passing.get(b)::get))
                            .as("implication of %s", pair)
                            .isTrue();
                    proofs += a == b || passing.get(a).isEmpty() ? 0 : 1;
                }
                if (Prover.disjoint(parsed.get(a), parsed.get(b), neverNull)) {
                    assertThat(passing.get(a).intersects(passing.get(b)))
                            .as("disjointness of %s", pair)
                            .isFalse();
                }
            }
        }
        assertThat(proofs).isGreaterThan(100);
    }

    private static Expression flag(int index) {
        return new Column(index, Type.BOOLEAN);
    }

    private static BitSet passing(Expression filter, List<Object[]> rows) {
        Evaluator evaluator = Evaluator.lenient(filter);
        var passing = new BitSet();
        IntStream.range(0, rows.size())
                .filter(row -> evaluator.test(rows.get(row)))
                .forEach(passing::set);
        return passing;
    }
}
