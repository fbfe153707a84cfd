package dev.shunt.sql.parse;

/** {@code text} has its quotes and escapes removed; a word is in lower case. */
record Token(Kind kind, String text, int start, int end) {
    enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        PLACEHOLDER,
        OPERATOR,
        PUNCTUATION,
        END
    }

    /** Whether this is the given keyword, operator or punctuation. */
    boolean is(String spelling) {
        return (kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION) && text.equals(spelling);
    }

    /** Whether this can name a table or a column. */
    boolean isName() {
        return kind == Kind.QUOTED_NAME || (kind == Kind.WORD && !Keywords.RESERVED.contains(text));
    }
}
