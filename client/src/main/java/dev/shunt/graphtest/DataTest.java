package dev.shunt.graphtest;

import java.util.Optional;

/**
 * A query for rows that should not exist. The rest is as in dbt.
 *
 * @param measure an aggregate of those rows: dbt's {@code fail_calc}
 * @param failsIf what follows the measure in a condition, such as {@code > 10}. Empty for a test that only warns
 */
public record DataTest(
        String name, String place, String sql, String measure, Optional<String> failsIf, String warnsIf) {
    public static final String COUNT = "count(*)";
    public static final String ANY = "!= 0";
}
