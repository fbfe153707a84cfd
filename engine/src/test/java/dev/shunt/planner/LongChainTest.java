package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.engine.guard.ThreadMeter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LongChainTest {
    private static final String STEP = """
            CREATE VIEW v%2$d AS SELECT id, a, b FROM v%1$d x WHERE a > (SELECT avg(a) FROM v%1$d y WHERE y.b = x.b);
            """;

    /** The longer chain comes first, so that loading the classes does not flatter it. */
    @Test
    @ExpectedToFail(
            value = "Until its rows are sealed, planning a chain of views grows with the fourth power of its length",
            withExceptions = AssertionError.class)
    void aChainOfTwiceTheLengthTakesAtMostEightTimesTheWork() {
        long longer = allocatedToPlan(12);
        long shorter = allocatedToPlan(6);

        assertThat(longer).as("bytes for 12 views, where 6 take %,d", shorter).isLessThan(8 * shorter);
    }

    private static long allocatedToPlan(int views) {
        String graph = IntStream.range(0, views)
                .mapToObj(view -> STEP.formatted(view, view + 1))
                .collect(Collectors.joining("", "CREATE TABLE v0 (id INT PRIMARY KEY, a INT, b INT);", ""));
        ThreadMeter meter = ThreadMeter.ofThisProcess();
        long before = meter.allocatedBytes();
        var _ = new Planner()
                .plan(GraphVersion.EMPTY, List.of(new SourceFile("graph.sql", graph)), PlannerRig.USUAL, 1);
        return meter.allocatedBytes() - before;
    }
}
