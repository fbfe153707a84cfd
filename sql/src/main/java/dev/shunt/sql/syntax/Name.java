package dev.shunt.sql.syntax;

/** An identifier, in lower case unless it was quoted. */
public record Name(int offset, String text) {}
