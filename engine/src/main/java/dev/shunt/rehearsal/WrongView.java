package dev.shunt.rehearsal;

/** The first view whose rows differed from its SQL in a rehearsal, and how. */
public record WrongView(String view, String problem) {}
