package dev.shunt.graphtest;

import java.util.List;
import java.util.Optional;

/**
 * A query for rows that should not exist. The rest is as in dbt.
 *
 * @param measure an aggregate of those rows: dbt's {@code fail_calc}
 * @param failsIf what follows the measure in a condition, such as {@code > 10}. Empty for a test that only warns
 * @param alsoOf views that hold SQL which it tests, though it does not read them: the readers of an ephemeral model
 */
public record DataTest(
        String name,
        String place,
        String sql,
        String measure,
        Optional<String> failsIf,
        String warnsIf,
        List<String> alsoOf) {
    public static final String COUNT = "count(*)";
    public static final String ANY = "!= 0";
}
