package dev.shunt.graphtest;

import dev.shunt.inspect.Inspection.Example;
import java.util.List;

/**
 * How a test ended.
 *
 * @param message empty if it passed
 * @param rows to show. A negative surplus is of a row that was expected and is missing
 */
public record Outcome(
        String name, String place, Verdict verdict, String message, List<String> columns, List<Example> rows) {
    public enum Verdict {
        PASSED,
        WARNED,
        SKIPPED,
        FAILED,
        /** It could not be run. */
        ERROR
    }

    static Outcome withoutRows(String name, String place, Verdict verdict, String message) {
        return new Outcome(name, place, verdict, message, List.of(), List.of());
    }

    public static long count(List<Outcome> outcomes, Verdict verdict) {
        return outcomes.stream().filter(outcome -> outcome.verdict == verdict).count();
    }
}
