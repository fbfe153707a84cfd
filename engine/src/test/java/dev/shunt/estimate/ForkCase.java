package dev.shunt.estimate;

import java.util.SplittableRandom;

/** An edit above two groups and a ranking, which moves as many of the rows to other groups as is asked for. */
enum ForkCase {
    /** Old and new rows come from one scan. */
    FORMULA("loans"),
    /** The old rows came from other state, so the first groups are computed again into their fork. */
    OTHER_INPUT("(SELECT *, rank() OVER (PARTITION BY id / 1 ORDER BY fee) AS n FROM loans) ranked WHERE n = 1");

    private static final String TABLE =
            "CREATE TABLE loans (id BIGINT PRIMARY KEY, member BIGINT, fee BIGINT, day BIGINT);";
    private static final String VIEWS = """
            CREATE MATERIALIZED VIEW staged AS SELECT id, member, fee, %s AS day FROM %s;
            CREATE MATERIALIZED VIEW days AS SELECT member, day, sum(fee) AS fees, max(fee) AS top FROM staged GROUP BY 1, 2;
            CREATE MATERIALIZED VIEW bands AS SELECT day, fees, count(*) AS members FROM days GROUP BY 1, 2;
            CREATE MATERIALIZED VIEW latest AS SELECT member, top, rank() OVER (PARTITION BY member ORDER BY day) AS place FROM days;
            """;

    private final String liveInput;

    ForkCase(String liveInput) {
        this.liveInput = liveInput;
    }

    EstimateRig loaded(int rows) {
        var rig = new EstimateRig(TABLE);
        var dice = new SplittableRandom(1);
        rig.load("loans", rows, id ->
                new Object[] {id, dice.nextLong(rows / 10), dice.nextLong(900), dice.nextLong(3_000)});
        rig.migrate(rig.plan(TABLE + VIEWS.formatted("day", liveInput)));
        return rig;
    }

    String after(int percent) {
        return TABLE
                + VIEWS.formatted("CASE WHEN fee %% 100 < %d THEN day + 5000 ELSE day END".formatted(percent), "loans");
    }
}
