package dev.shunt.planner.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Refusal;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeriodChangesTest {
    private static final String VIEW = "CREATE VIEW kinds AS SELECT kind, count(*) FROM events GROUP BY 1;";
    private static final String TOTALS =
            "CREATE TABLE gone (kind INT PRIMARY KEY, n BIGINT) ON EXPIRY ADD SELECT kind, count(*) FROM events GROUP BY 1;";

    private GraphVersion live = GraphVersion.EMPTY;
    private int nextNumber = 1;

    @ParameterizedTest
    @CsvSource({",90 days", "90 days,89 days", "1 month,30 days", "30 days,1 month", "1 year,364 days"})
    void aPeriodThatMayKeepLessNeedsLeave(String before, String after) {
        apply(events(before, "at"), false);

        assertThatThrownBy(() -> apply(events(after, "at"), false))
                .isInstanceOf(Refusal.class)
                .hasMessageContainingAll("--allow-data-loss", "its rows WHERE at < now() - INTERVAL");
    }

    @ParameterizedTest
    @CsvSource({
        "90 days,",
        "90 days,91 days",
        "28 days,1 month",
        "1 month,31 days",
        "1 year,13 months",
        "24 hours,1 day"
    })
    void oneThatKeepsAsMuchDoesNot(String before, String after) {
        apply(events(before, "at"), false);

        assertThat(apply(events(after, "at"), false)).isEmpty();
    }

    @Test
    void soDoAnotherColumnAndTheEndOfTotalsButNoRenaming() {
        apply(events("1 day", "at") + TOTALS, false);

        assertThatThrownBy(() -> apply(events("1 day", "seen") + TOTALS, false))
                .hasMessageContaining("by another column");
        assertThatThrownBy(() ->
                        apply(events("1 day", "at") + "CREATE TABLE gone (kind INT PRIMARY KEY, n BIGINT);", false))
                .hasMessageContaining("No longer adding");
        assertThat(apply(
                        events("1 day", "made").replace(" at TIME", " made /* renamed from at */ TIME") + TOTALS,
                        false))
                .isEmpty();
    }

    @Test
    void soDoesMovingAColumnIntoATableWhoseRowsExpire() {
        apply(events(null, "at"), false);
        String split = """
                CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMPTZ, kind INT NOT NULL);
                CREATE TABLE sights /* split from events */ (id INT PRIMARY KEY, seen TIMESTAMPTZ) WITH (retention = '1 day', retention_column = seen);""";
        assertThatThrownBy(() -> apply(split, false)).hasMessageContaining("Dropping column events.seen");
        assertThat(apply(split, true)).singleElement().asString().startsWith("sights will lose for good");

        String merged = """
                CREATE TABLE sights /* merged with events */ (id INT PRIMARY KEY, seen TIMESTAMPTZ, at TIMESTAMPTZ, kind INT) WITH (retention = '1 day', retention_column = seen);""";
        assertThatThrownBy(() -> apply(merged, false)).hasMessageContaining("Dropping table events");
    }

    @Test
    void thePlanNamesTheRowsAndViewsThatLoseAndThoseThatLackThePast() {
        apply(events(null, "at") + VIEW + "CREATE VIEW top AS SELECT max(kind) FROM kinds;", false);

        assertThat(apply(
                        events("90 days", "at") + VIEW + TOTALS + "CREATE VIEW top AS SELECT max(kind) FROM kinds;",
                        true))
                .containsExactly(
                        "events will lose for good its rows WHERE at < now() - INTERVAL '90 days', and so will kinds, top. They are added to gone.");
        assertThat(apply(
                        events("90 days", "at") + VIEW + TOTALS + "CREATE VIEW first AS SELECT min(at) FROM events;",
                        false))
                .containsExactly(
                        "first cannot have the rows of events that have expired, which keeps them for 90 days. What is left of those is in gone.");
    }

    private static String events(String period, String column) {
        return "CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMPTZ, seen TIMESTAMPTZ, kind INT NOT NULL)%s;"
                .formatted(
                        period == null
                                ? ""
                                : " WITH (retention = '%s', retention_column = %s)".formatted(period, column));
    }

    private List<String> apply(String sql, boolean allowDataLoss) {
        Plan plan = new Planner()
                .plan(
                        live,
                        List.of(new SourceFile("graph.sql", sql)),
                        new PlanOptions(false, false, allowDataLoss, Optional.empty()),
                        nextNumber);
        List<String> warnings = PeriodChanges.inWords(live, plan);
        live = plan.next();
        nextNumber = plan.nextFreeNumber();
        return warnings;
    }
}
