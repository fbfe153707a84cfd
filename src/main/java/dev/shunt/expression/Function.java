package dev.shunt.expression;

/** Every operator and scalar function. Overloads share a constant and differ in their arguments' types. */
public enum Function {
    /** Takes two or more arguments. Fails only if an argument fails and no other decides the result. */
    AND,
    OR,
    NOT,
    IS_NULL,
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    NOT_DISTINCT,
    /** The value, then the list. */
    IN,
    /** Pairs of condition and result, then the result for ELSE. */
    CASE,
    COALESCE,
    NULLIF,
    GREATEST,
    LEAST,
    /** Converts to the call's type. */
    CAST,
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO,
    NEGATE,
    ROUND,
    SCALE,
    DATE_TRUNC,
    /** Takes a row count and a value, and fails if a scalar subquery gave more than one row. */
    SINGLE_VALUE,
    /** NULL if its argument can be evaluated, and otherwise the name of the SqlState, a colon and the message. */
    FAILURE_OF
}
