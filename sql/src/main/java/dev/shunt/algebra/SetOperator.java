package dev.shunt.algebra;

public enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
}
