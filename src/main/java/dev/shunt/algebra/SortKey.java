package dev.shunt.algebra;

import dev.shunt.expression.Expression;

public record SortKey(Expression value, boolean descending, boolean nullsFirst) {}
