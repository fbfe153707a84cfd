package dev.shunt.expression.vector;

import dev.shunt.expression.Evaluator;

/**
 * What patterns have lately given for short texts. A regular expression takes microseconds, and a few user agents or referrers make up most
 * events, though too many for one batch to hold each twice. All formulas of a heap share one table, in which an entry replaces another, so it
 * takes under 8 MB.
 */
final class RecentResults {
    private static final int SLOT_BITS = 13;
    private static final int MOST_CHARACTERS = 200;

    /** Its fields are final, so threads need no lock. {@code formula} stands for an evaluator, which it must not keep alive. */
    private record Entry(Object formula, String text, Object result) {}

    private static final Entry[] ENTRIES = new Entry[1 << SLOT_BITS];

    private final Object formula = new Object();
    private final Evaluator evaluator;

    /** The evaluator reads one column, which is a text. */
    RecentResults(Evaluator evaluator) {
        this.evaluator = evaluator;
    }

    @SuppressWarnings("ReferenceEquality") // A formula has no other identity.
    Object evaluate(Object[] row) {
        if (!(row[0] instanceof String text) || text.length() > MOST_CHARACTERS) {
            return evaluator.evaluate(row);
        }
        int slot = (text.hashCode() + formula.hashCode()) * 0x9E3779B9 >>> (Integer.SIZE - SLOT_BITS);
        Entry entry = ENTRIES[slot];
        if (entry != null && entry.formula == formula && entry.text.equals(text)) {
            return entry.result;
        }
        Object result = evaluator.evaluate(row);
        if (isSmall(result)) {
            ENTRIES[slot] = new Entry(formula, text, result);
        }
        return result;
    }

    private static boolean isSmall(Object result) {
        return result instanceof String text
                ? text.length() <= MOST_CHARACTERS
                : result == null || result instanceof Boolean || result instanceof Long;
    }
}
