package dev.shunt.sources.compare;

/** Of one comparison of a table with its origin's. */
sealed interface Verdict {
    /** All rows were equal, or were changed by the stream meanwhile. */
    record Equal() implements Verdict {}

    record Different(String how) implements Verdict {}

    /** Some row was not equal, but see {@link Waits#isOriginBehind}. */
    record OriginBehind() implements Verdict {}
}
