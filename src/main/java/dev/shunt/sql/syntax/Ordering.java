package dev.shunt.sql.syntax;

public record Ordering(Term value, boolean descending, boolean nullsFirst) {}
