package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.sources.sink.ColumnMatcher;
import dev.shunt.sources.sink.ColumnMatcher.Match;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Judges the records of one topic that lack a column's field. No record says why, so only a reading from the topic's beginning can
 * excuse one. Plain JSON is excused once any record has the field. Debezium's whole rows are if the origin added the column later,
 * with no default, as they are then NULL there too. The connector may also have left the column out, so a source that
 * follows the origin asks that: see {@link #doubt}. One that follows only its topics goes by the records' schemas.
 */
final class AbsentFields {
    /** A whole row that had or lacked some column. */
    private record Sight(long millis, long order, List<String> fields, boolean hasDefault) {
        boolean isBefore(Sight other) {
            return millis == other.millis ? order < other.order : millis < other.millis;
        }
    }

    private final Target target;
    private final ColumnMatcher matcher;
    private final String topic;
    private final String origin;
    private final boolean followsOrigin;

    private boolean fromBeginning;
    /** By column, the earliest row that had it, and the latest that did not. */
    private final Sight[] firstWith;

    private final Sight[] lastWithout;
    private long rows;
    private boolean isSparse;
    private boolean mayLeaveOutKey;
    private IntPredicate isExpected = _ -> false;

    /** @param fromBeginning whether it will be shown all that the topic has, in a first reading or one after a reset or a new column */
    AbsentFields(Target target, String topic, boolean fromBeginning) {
        this(target, topic, fromBeginning, false);
    }

    AbsentFields(Target target, String topic, boolean fromBeginning, boolean followsOrigin) {
        this.followsOrigin = followsOrigin;
        this.target = target;
        this.fromBeginning = fromBeginning;
        matcher = target.matcher();
        this.topic = topic;
        origin = "topic " + topic;
        firstWith = new Sight[target.columns().size()];
        lastWithout = new Sight[firstWith.length];
    }

    String topic() {
        return topic;
    }

    /** Rows in no envelope may all lack the columns of which this says that later ones will have them. */
    void excuse(IntPredicate columns) {
        isExpected = columns;
    }

    static List<String> fieldsOf(JsonNode object) {
        var fields = new ArrayList<String>(object.size());
        object.fieldNames().forEachRemaining(fields::add);
        return fields;
    }

    /**
     * For Debezium's {@code after}. A column that it lacks is to be NULL, whatever its default here.
     *
     * @param millis orders the rows of different partitions: when it was sent if the source follows the origin, and else when it was written
     */
    Match inWholeRow(JsonNode row, JsonNode schema, long millis) {
        return fromBeginning
                ? note(matcher.find(fieldsOf(row)), schema, millis)
                : matcher.require(fieldsOf(row), origin);
    }

    /**
     * For a row in no envelope. A column that it lacks takes its default.
     *
     * @param mayLeaveOutKey whether the record's key supplies the key's columns
     */
    Match inSparseRow(JsonNode row, boolean mayLeaveOutKey) {
        this.mayLeaveOutKey = mayLeaveOutKey;
        Match match = matcher.find(fieldsOf(row));
        isSparse = true;
        // One without its key is unreadable, and says nothing of the topic.
        return fromBeginning
                        && (mayLeaveOutKey
                                || target.hasRowId()
                                || !match.lacking().containsAll(target.keyColumns()))
                ? note(match, MissingNode.getInstance(), 0)
                : match;
    }

    /** The rows so far are gone or about to be replaced, as by a truncation or a new snapshot. */
    void forgetRows() {
        Arrays.fill(firstWith, null);
        Arrays.fill(lastWithout, null);
    }

    /** False while later records may yet excuse earlier ones. Nothing may be committed until then. */
    boolean isSettled() {
        return !fromBeginning || firstDoubt().isEmpty();
    }

    /** For when the topic has no more records, or before a commit. */
    void requireSettled() {
        firstDoubt().ifPresent(column -> {
            throw firstWith[column] == null || !lastWithout[column].isBefore(firstWith[column])
                    ? matcher.lacks(column, origin)
                    : unknownInOlderRows(column);
        });
    }

    /** As {@link #requireSettled}. The rows after these are no longer among the first. */
    void endReading() {
        if (fromBeginning && rows > 0) {
            requireSettled();
            fromBeginning = false;
        }
    }

    /** Present if NULL has been taken for a column that records lack. Only the origin can tell if that is right. */
    Optional<Doubt> doubt() {
        return IntStream.range(0, lastWithout.length)
                .filter(column -> followsOrigin && lastWithout[column] != null)
                .mapToObj(target.columnNames()::get)
                .findFirst()
                .map(name -> new Doubt.OfNulls(("the older records of %1$s lack column %3$s of %2$s, as if the origin"
                                + " added it with values or the connector left it out. If it had another name then, declare"
                                + " columns.%2$s.%3$s = [\"%3$s\", \"NAME\"]")
                        .formatted(origin, target.name(), name)));
    }

    private Match note(Match match, JsonNode schema, long millis) {
        var sight = new Sight(millis, rows++, match.among(), false);
        for (int column = 0; column < firstWith.length; column++) {
            String field = match.field(column);
            if (field != null && (firstWith[column] == null || sight.isBefore(firstWith[column]))) {
                firstWith[column] = new Sight(millis, sight.order, sight.fields, mayHaveDefault(schema, field));
            } else if (field == null
                    && !matcher.isLocal(column)
                    && (lastWithout[column] == null || lastWithout[column].isBefore(sight))) {
                lastWithout[column] = sight;
            }
        }
        return match;
    }

    private static boolean mayHaveDefault(JsonNode struct, String name) {
        return struct.path("fields")
                .valueStream()
                .anyMatch(field -> name.equals(field.path("field").textValue())
                        && (field.hasNonNull("default")
                                || !field.path("optional").asBoolean(true)));
    }

    private Optional<Integer> firstDoubt() {
        for (int column = 0; column < firstWith.length; column++) {
            if (lastWithout[column] != null && !isExcused(column)) {
                return Optional.of(column);
            }
        }
        return Optional.empty();
    }

    private boolean isExcused(int column) {
        Sight without = lastWithout[column];
        Sight with = firstWith[column];
        if (mayLeaveOutKey && target.keyColumns().contains(column)) {
            return true;
        } else if (followsOrigin) {
            return with == null || without.millis <= with.millis;
        } else if (with == null) {
            return isExpected.test(column);
        }
        // If another field went as this one came, that may have been its name.
        return isSparse || (without.isBefore(with) && !with.hasDefault && with.fields.containsAll(without.fields));
    }

    private Halt unknownInOlderRows(int column) {
        var gone = new ArrayList<>(lastWithout[column].fields);
        gone.removeAll(firstWith[column].fields);
        String name = target.columnNames().get(column);
        String cause = gone.isEmpty()
                ? "the origin may have added it with a default, which they do not show, or the connector left it out;"
                : "if it was called %1$s then, declare columns.%2$s.%3$s = [\"%3$s\", \"%1$s\"]; otherwise"
                        .formatted(gone.getFirst(), target.name(), name);
        return Halt.stopped(
                ("the older records of %s lack column %s of %s: %s have the connector take a new snapshot of"
                                + " the table")
                        .formatted(origin, name, target.name(), cause));
    }
}
