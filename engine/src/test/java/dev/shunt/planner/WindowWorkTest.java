package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.EngineRig;
import dev.shunt.testing.WindowRig;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change to a window costs the results that it changes, however large the partition is. */
class WindowWorkTest {
    private static final int ROWS = 5000;

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            lag(v) OVER (ORDER BY id); 5001
            lead(v, 3) OVER (ORDER BY id); 5001
            avg(v) OVER (ORDER BY id RANGE 10 PRECEDING); 5001
            max(v) OVER (ORDER BY id); 5001
            first_value(v) OVER (ORDER BY id); 5001
            last_value(v) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING); 5001
            sum(v) OVER (ORDER BY id); 10001
            row_number() OVER (ORDER BY id); 10001
            dense_rank() OVER (ORDER BY id / 1000); 5001
            sum(v) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING); -1
            """)
    void anInsertTouchesAFewPages(String call, long id) {
        try (var rig = new WindowRig(EngineRig.inMemory(1, 2, 1), call, ROWS)) {
            long before = rig.rowsTouched();
            rig.write(List.of(rig.row(id)));
            assertThat(rig.rowsTouched() - before).isBetween(2L, 250L);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 5000", "0, 4000", "500, 4500", "1000, 5000"})
    void emptyingManyPagesReadsEachAFewTimes(long from, long until) {
        try (var rig = new WindowRig(EngineRig.inMemory(1, 2, 1), "lag(v) OVER (ORDER BY id)", ROWS)) {
            long before = rig.rowsTouched();
            rig.write(LongStream.range(from, until)
                    .mapToObj(row -> rig.deletion(2 * row))
                    .toList());
            assertThat(rig.rowsTouched() - before).isLessThan(25 * (until - from));
        }
    }
}
