package dev.shunt.sql.scan;

public enum TokenKind {
    /** A keyword, or a name without quotes. */
    WORD,
    QUOTED_NAME,
    /** Plain, with escapes, or between dollar tags. */
    STRING,
    NUMBER,
    /** Such as {@code $1}. */
    PLACEHOLDER,
    OPERATOR,
    /** {@code ::}, or any other single character. */
    PUNCTUATION,
    END
}
