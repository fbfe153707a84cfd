package dev.shunt.sql.syntax;

public record Ordering(Expr value, boolean descending, boolean nullsFirst) {}
