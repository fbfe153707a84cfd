package dev.shunt.graphtest;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A view, some rows of what it reads, and the rows that it must then have.
 *
 * @param place its file and line
 * @param now the time, for a view that uses it
 * @param whySkipped present if it is not to be run
 */
public record UnitTest(
        String name,
        String place,
        Reference model,
        List<Given> given,
        Rows expected,
        Optional<String> now,
        Optional<String> whySkipped) {
    /** {@code ref('name')} or a bare name, or else {@code source('source', 'name')}. */
    public record Reference(Optional<String> source, String name) {}

    record Given(Reference input, Rows rows) {}

    sealed interface Rows {
        /** Each has some of the columns by name, with an empty value for NULL. */
        record Written(String place, List<Map<String, Optional<String>>> rows) implements Rows {}

        /** A query that reads no table. */
        record Selected(String place, String sql) implements Rows {}

        String place();
    }
}
