package dev.shunt.sql;

import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Gathers what is wrong with a graph, so that its author hears of all of it at once. */
final class GraphErrors {
    private static final int MOST_LISTED = 200;

    private record Place(String path, int offset) {}

    /** The first error at each place, in the order found. */
    private final Map<Place, Mistake> errors = new LinkedHashMap<>();

    private int unlisted;

    void add(Declaration declaration, SourceError error) {
        if (errors.size() < MOST_LISTED) {
            errors.putIfAbsent(
                    new Place(declaration.file().path(), error.offset()),
                    new Mistake(declaration.file(), declaration.definition(), error));
        } else {
            unlisted++;
        }
    }

    /** Empty if the step fails. */
    <T> Optional<T> attempt(Declaration declaration, Supplier<T> step) {
        try {
            return Optional.of(step.get());
        } catch (SourceError error) {
            add(declaration, error);
            return Optional.empty();
        }
    }

    List<Mistake> mistakes() {
        return List.copyOf(errors.values());
    }

    void throwIfAny() {
        if (!errors.isEmpty()) {
            String lines = errors.values().stream().map(Mistake::message).collect(Collectors.joining("\n"));
            throw new SqlException(
                    errors.values().iterator().next().error().state(),
                    lines + (unlisted == 0 ? "" : "\n... and " + unlisted + " more"));
        }
    }
}
