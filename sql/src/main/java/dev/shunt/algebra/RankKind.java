package dev.shunt.algebra;

public enum RankKind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK
}
