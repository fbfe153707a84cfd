package dev.shunt.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SeedTest {
    private final GraphVersion live = new Planner()
            .planOver(Map.of(), List.of(new SourceFile("graph.sql", """
                    CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT);
                    CREATE MATERIALIZED VIEW by_a AS SELECT a, count(*) AS n FROM t GROUP BY a;
                    CREATE MATERIALIZED VIEW by_b AS SELECT b, count(*) AS n FROM t GROUP BY b;
                    CREATE MATERIALIZED VIEW by_n AS SELECT n, count(*) AS groups FROM by_b GROUP BY n;
                    """)), 1, 1)
            .next();

    @Test
    void aViewThatHadFailedIsKeptApartFromTheOthers() throws Unconvertible {
        assertThat(Downstream.views(Seed.storesOf(Set.of("by_a"), live), live.catalog()))
                .containsExactly("by_a");
        assertThat(Seed.storesOf(Set.of(), live)).isEmpty();
    }

    @Test
    void oneThatWouldBeBuiltTogetherWithOthersIsRefused() {
        assertThatThrownBy(() -> Seed.storesOf(Set.of("by_n"), live))
                .isInstanceOf(Unconvertible.class)
                .hasMessageContaining("[by_n]");
    }
}
