package dev.shunt.graphtest;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A view, some rows of what it reads, and the rows that it must then have.
 *
 * @param place its file and line
 * @param now the time, for a view that uses it
 * @param needsCompiling whether it has overrides that would change the model's SQL
 */
public record UnitTest(
        String name,
        String place,
        Reference model,
        List<Given> given,
        Rows expected,
        Optional<String> now,
        Versions versions,
        boolean isEnabled,
        boolean needsCompiling) {
    /** {@code ref('name')} or a bare name, {@code ref('name', v=2)}, or else {@code source('source', 'name')}. */
    public record Reference(Optional<String> source, String name, Optional<String> version) {}

    /** Those of a dbt model that are tested: all but the excluded, unless some are included. */
    record Versions(List<String> included, List<String> excluded) {}

    /** One test for each version that it is of, given all that its model has. */
    public List<UnitTest> forVersions(List<String> all) {
        if (all.isEmpty() || model.version().isPresent()) {
            return List.of(this);
        }
        List<UnitTest> tests = (versions.included().isEmpty() ? all : versions.included())
                .stream()
                        .filter(version -> !versions.excluded().contains(version))
                        .map(version -> new UnitTest(
                                name + "_v" + version,
                                place,
                                new Reference(model.source(), model.name(), Optional.of(version)),
                                given,
                                expected,
                                now,
                                versions,
                                isEnabled,
                                needsCompiling))
                        .toList();
        if (tests.isEmpty()) {
            throw new IllegalArgumentException(
                    "%s: %s excludes every version of %s.".formatted(place, name, model.name()));
        }
        return tests;
    }

    record Given(Reference input, Rows rows) {}

    sealed interface Rows {
        /** Each has some of the columns by name, with an empty value for NULL. Only CSV has a header. */
        record Written(String place, List<String> header, List<Map<String, Optional<String>>> rows) implements Rows {}

        /** None are written, which in dbt stands for a seed's own. */
        record Own(String place) implements Rows {}

        /** A query that reads no table. */
        record Selected(String place, String sql) implements Rows {}

        String place();
    }
}
