package dev.shunt.sources.postgres;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Finds a target's columns in the server's tuples. Local ones take their defaults. */
final class RowLayout {
    private static final int ABSENT = -1;
    private static final Pattern NOT_DIGITS = Pattern.compile("\\D");

    private final Target target;
    private final List<String> sent;
    /** For each of the target's columns, its place in a tuple. */
    private final int[] places;

    /** For each of the target's numbers that is money on the server, its decimals there. Otherwise {@link #ABSENT}. */
    private final int[] moneyScales;

    RowLayout(Origin origin, List<String> sent) {
        target = origin.target();
        this.sent = sent;
        places = new int[target.columns().size()];
        moneyScales = new int[places.length];
        Arrays.fill(places, ABSENT);
        for (int column = 0; column < places.length; column++) {
            String field = origin.match().field(column);
            if (field != null) {
                places[column] = sent.indexOf(field);

                moneyScales[column] = target.columns().get(column).type().kind().number()
                        ? origin.money().getOrDefault(field, ABSENT)
                        : ABSENT;
            }
        }
    }

    List<String> sent() {
        return sent;
    }

    Object[] row(Tuple tuple) {
        Object[] row = target.newRow();
        for (int column = 0; column < row.length; column++) {
            if (places[column] != ABSENT) {
                row[column] = parse(column, tuple);
            }
        }
        return row;
    }

    /** Whether the tuple lacks the value of a column that the target has. */
    boolean isPartial(Tuple tuple) {
        return !leftOutOf(tuple).isEmpty();
    }

    /** The target's columns whose values the tuple lacks. */
    BitSet leftOutOf(Tuple tuple) {
        var columns = new BitSet();
        for (int column = 0; column < places.length; column++) {
            columns.set(column, places[column] != ABSENT && tuple.isUnchanged(places[column]));
        }
        return columns;
    }

    /**
     * The columns for which a tuple was rejected: those that it has unreadable values in, and those that it leaves out of the ones
     * that were blamed {@code before}. If there are none, as in a row that is too large, it is all of them.
     */
    BitSet blame(Tuple tuple, BitSet before) {
        BitSet columns = leftOutOf(tuple);
        columns.and(before);
        for (int column = 0; column < places.length; column++) {
            try {
                var _ = places[column] == ABSENT ? null : parse(column, tuple);
            } catch (Unreadable _) {
                columns.set(column);
            }
        }
        if (columns.isEmpty()) {
            columns.set(0, places.length);
        }
        return columns;
    }

    /** {@code before} is asked only if the tuple leaves out a column that the target has. */
    Object[] row(Tuple tuple, Supplier<Object[]> before) {
        Object[] row = row(tuple);
        Object[] old = null;
        for (int column = 0; column < row.length; column++) {
            if (places[column] != ABSENT && tuple.isUnchanged(places[column])) {
                old = old == null ? before.get() : old;
                row[column] = old[column];
            }
        }
        return row;
    }

    /** Whether a whole tuple has another value than the row in one of these columns, or one that is unreadable. */
    boolean differsIn(Set<String> largeColumns, Tuple tuple, Object[] old) {
        Object[] row = old.clone();
        try {
            for (int column = 0; column < places.length; column++) {
                if (places[column] != ABSENT && largeColumns.contains(sent.get(places[column]))) {
                    row[column] = parse(column, tuple);
                }
            }
            return !Arrays.equals(target.upsert(row).row(), target.upsert(old).row());
        } catch (Unreadable _) {
            return true;
        }
    }

    /** A row with only its key filled in. */
    Object[] key(Tuple tuple) {
        var row = new Object[places.length];
        for (int column : target.keyColumns()) {
            row[column] = places[column] == ABSENT ? null : parse(column, tuple);
        }
        return row;
    }

    /** JSON for the table of rejects, without the columns that were never meant to come here. */
    String describe(String operation, Tuple tuple) {
        ObjectNode record =
                JsonNodeFactory.instance.objectNode().put("op", operation).put("table", target.name());
        ObjectNode row = record.putObject("row");
        for (int place : places) {
            if (place != ABSENT && !tuple.isUnchanged(place)) {
                row.put(sent.get(place), tuple.text(place));
            }
        }
        return record.toString();
    }

    private Object parse(int column, Tuple tuple) {
        String text = tuple.text(places[column]);
        if (text != null && moneyScales[column] != ABSENT) {
            return target.parse(column, amount(text, moneyScales[column]));
        }
        return target.parse(column, text);
    }

    /** In every locale money is printed with all its decimals, and with a minus or brackets if it is negative. */
    private static String amount(String money, int scale) {
        var amount =
                new BigDecimal(new BigInteger("0" + NOT_DIGITS.matcher(money).replaceAll("")), scale);
        return (money.contains("-") || money.contains("(") ? amount.negate() : amount).toPlainString();
    }
}
