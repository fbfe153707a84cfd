package dev.shunt.admin;

/** How a source is getting on with the first copy of one of its tables. */
public sealed interface FirstCopy {
    /** Readers have had all its rows. The source may have fallen behind or stopped since. */
    record Done() implements FirstCopy {}

    record Running() implements FirstCopy {}

    /** The source keeps trying. */
    record Unreachable(String why) implements FirstCopy {}

    /** The source needs a person. */
    record Stopped(String why) implements FirstCopy {}
}
