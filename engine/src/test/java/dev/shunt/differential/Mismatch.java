package dev.shunt.differential;

import dev.shunt.differential.model.Schema;
import java.util.Map;

/** An answer that is not PostgreSQL's. The message holds only what the first wrong view depends on. */
final class Mismatch extends RuntimeException {
    private Mismatch(String message) {
        super(message);
    }

    /** {@code contents} has PostgreSQL's answer for every table and view. */
    static void check(
            String name, String moment, Schema schema, Map<String, Answer> contents, Answer expected, Answer actual) {
        if (actual.satisfies(expected)) {
            return;
        }
        var report = new StringBuilder("%s is wrong %s%n".formatted(name, moment));
        schema.neededFor(name).statements().forEach(sql -> report.append(sql).append('\n'));
        schema.views().stream()
                .filter(view -> view.name().equals(name))
                .flatMap(view -> schema.names().stream().filter(view::reads))
                .forEach(input -> report.append("--- %s holds%n%s%n".formatted(input, contents.get(input))));
        throw new Mismatch(report + "--- PostgreSQL gives%n%s%n--- Shunt gives%n%s".formatted(expected, actual));
    }

    /** The same, with more of the story. */
    Mismatch after(String history) {
        return new Mismatch(history + "\n" + getMessage());
    }
}
