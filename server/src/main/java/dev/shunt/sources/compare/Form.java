package dev.shunt.sources.compare;

import dev.shunt.value.Type.Kind;
import java.util.Base64;
import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * How to read a column at the origin so that it gives the same value here as what Debezium sends. In the expressions, {@code %1$s}
 * stands for the column.
 *
 * @param text an expression for its text
 * @param asSent does to that text what the server cannot
 * @param lookup empty if rows cannot be found and ordered by it, so that it cannot be in a key
 */
record Form(String text, UnaryOperator<String> asSent, Optional<Lookup> lookup, Likeness likeness) {
    private static final Set<Kind> DATED = Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

    /**
     * @param order the expression by which rows are ordered and found
     * @param parameter turns the column's text, or that of its value here, into a value of that expression
     */
    record Lookup(String order, String parameter) {}

    Form(String text) {
        this(text, UnaryOperator.identity(), Optional.of(new Lookup("%1$s", "?")), Likeness.EQUAL);
    }

    /** @param digits an expression for its zeros and ones */
    static Form ofBits(String digits) {
        return new Form(digits, Form::packBits, Optional.empty(), Likeness.AS_BITS);
    }

    Form foundBy(String parameter) {
        return foundBy("%1$s", parameter);
    }

    Form foundBy(String order, String parameter) {
        return new Form(text, asSent, Optional.of(new Lookup(order, parameter)), likeness);
    }

    /** It cannot be in a key. */
    Form loosely(Likeness alike) {
        return new Form(text, asSent, Optional.empty(), alike);
    }

    Optional<Form> when(boolean holds) {
        return Optional.of(this).filter(_ -> holds);
    }

    /** For a value that Debezium spells otherwise. That makes no difference in a column of a like type, but it does in a text. */
    Optional<Form> spelling(Kind there, Kind here) {
        boolean isAlike = there == here
                || (there == Kind.NUMERIC && here.number())
                || (there == Kind.TIME && here == Kind.INTERVAL)
                || (DATED.contains(there) && DATED.contains(here));
        return when(isAlike)
                .or(() -> loosely(Likeness.as(there))
                        .when(here == Kind.TEXT || here == Kind.CHAR || (there.number() && here.number())));
    }

    /** For a text that is JSON. */
    Optional<Form> document(Likeness alike, Kind here) {
        return loosely(alike).when(here == Kind.TEXT || here == Kind.JSONB || here == Kind.JSON);
    }

    private static String packBits(String digits) {
        var bits = new BitSet();
        for (int at = 0; at < digits.length(); at++) {
            bits.set(digits.length() - 1 - at, digits.charAt(at) == '1');
        }
        return Base64.getEncoder().encodeToString(bits.toByteArray());
    }
}
