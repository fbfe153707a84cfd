package dev.shunt.sources.avro;

import dev.shunt.sources.sink.ColumnMatcher.Match;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Target;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.avro.Schema;
import org.apache.avro.SchemaCompatibility;

/** The differences between two schemas of a record that a table cannot follow. Each stops the source. */
record SchemaChanges(String topic, Target target) {
    /** Schemas compare by content, which is recursive. */
    private record Pair(Schema one, Schema other) {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(Object object) {
            return object instanceof Pair pair && pair.one == one && pair.other == other;
        }

        @Override
        public int hashCode() {
            return 31 * System.identityHashCode(one) + System.identityHashCode(other);
        }
    }

    Optional<Schema.Field> fieldFor(int column, Schema record) {
        return Optional.ofNullable(match(record).field(column)).map(record::getField);
    }

    /** A record's key may supply the key's columns. */
    List<Integer> lacking(Schema record) {
        return match(record).lacking().stream()
                .filter(column -> !target.keyColumns().contains(column))
                .toList();
    }

    void requireAllFields(Schema record) {
        List<Integer> lacking = lacking(record);
        if (!lacking.isEmpty()) {
            throw target.matcher().lacks(lacking.getFirst(), "the latest schema of topic " + topic);
        }
    }

    void requireNoneHasLeft(Schema older, Schema newer, IntPredicate isBack) {
        for (int column : lacking(newer)) {
            if (fieldFor(column, older).isPresent() && !isBack.test(column)) {
                throw target.matcher().lacks(column, "a newer schema of topic " + topic);
            }
        }
    }

    /** The table has a field's old name. */
    void requireNoAliasIsFollowed(Schema record) {
        for (int column : match(record).lacking()) {
            for (Schema.Field field : record.getFields()) {
                for (String alias : field.aliases()) {
                    if (target.matcher().feeds(alias, column)) {
                        throw renamed(column, alias, field.name());
                    }
                }
            }
        }
    }

    /** The table has its new name, so the older records would pass for being from before the field. */
    void requireNoneWasRenamed(Schema older, Schema newer) {
        for (int column : lacking(older)) {
            fieldFor(column, newer).ifPresent(field -> requireIsNew(column, field, older, newer));
        }
    }

    private void requireIsNew(int column, Schema.Field field, Schema older, Schema newer) {
        for (Schema.Field gone : older.getFields()) {
            if (newer.getField(gone.name()) != null) {
                continue;
            } else if (field.aliases().contains(gone.name())) {
                throw renamed(column, gone.name(), field.name());
            }
            // With no default on either side, Avro's own readers refuse the older records.
            if (!field.hasDefaultValue()
                    && target.newRow()[column] == null
                    && !match(older).uses(gone.name())
                    && canRead(field.schema(), gone.schema())) {
                throw Halt.stopped(
                        ("the older records of topic %1$s lack the field %2$s, which has no default, and have %3$s; if that was"
                                        + " its name, declare columns.%4$s.%5$s = [\"%3$s\", \"%2$s\"], or else give the column a DEFAULT")
                                .formatted(topic, field.name(), gone.name(), target.name(), nameOf(column)));
            }
        }
    }

    /** Avro lets a string become bytes and back, but a column has the one as text and the other in Base64. */
    void requireSameSpelling(Schema older, Schema newer) {
        Match before = match(older);
        Match after = match(newer);
        for (int column = 0; column < target.columns().size(); column++) {
            if (before.field(column) != null
                    && after.field(column) != null
                    && areSpeltOtherwise(
                            older.getField(before.field(column)).schema(),
                            newer.getField(after.field(column)).schema())) {
                throw Halt.stopped(
                        ("some records of topic %s have a string for column %s of %s, and others bytes, which are read in"
                                        + " Base64; make the column local, or follow a topic in which the field has one type")
                                .formatted(topic, nameOf(column), target.name()));
            }
        }
    }

    /** Whether one has bytes, at any depth, where the other has a string and no bytes. */
    static boolean areSpeltOtherwise(Schema first, Schema second) {
        Set<Pair> seen = new HashSet<>();
        var open = new ArrayDeque<>(List.of(new Pair(first, second)));
        while (!open.isEmpty()) {
            Pair pair = open.remove();
            if (!seen.add(pair)) {
                continue;
            }
            List<Schema> ones = ConnectSchemas.branchesOf(pair.one);
            List<Schema> others = ConnectSchemas.branchesOf(pair.other);
            if (hasBytesForAString(ones, others) || hasBytesForAString(others, ones)) {
                return true;
            }
            ones.forEach(one -> others.forEach(other -> open.addAll(partsOf(one, other))));
        }
        return false;
    }

    private static boolean hasBytesForAString(List<Schema> branches, List<Schema> others) {
        return branches.stream().anyMatch(LogicalValues::isPlainBytes)
                && others.stream().noneMatch(LogicalValues::isPlainBytes)
                && others.stream().anyMatch(other -> other.getType() == Schema.Type.STRING);
    }

    private static List<Pair> partsOf(Schema one, Schema other) {
        if (one.getType() != other.getType()) {
            return List.of();
        } else if (one.getType() == Schema.Type.ARRAY) {
            return List.of(new Pair(one.getElementType(), other.getElementType()));
        } else if (one.getType() == Schema.Type.MAP) {
            return List.of(new Pair(one.getValueType(), other.getValueType()));
        } else if (one.getType() == Schema.Type.RECORD && one.getName().equals(other.getName())) {
            return one.getFields().stream()
                    .filter(field -> other.getField(field.name()) != null)
                    .map(field -> new Pair(
                            field.schema(), other.getField(field.name()).schema()))
                    .toList();
        }
        return List.of();
    }

    private static boolean canRead(Schema reader, Schema writer) {
        return SchemaCompatibility.checkReaderWriterCompatibility(reader, writer)
                        .getType()
                == SchemaCompatibility.SchemaCompatibilityType.COMPATIBLE;
    }

    private Halt renamed(int column, String from, String to) {
        return Halt.stopped("the field %1$s is now called %2$s; declare columns.%3$s.%4$s = [\"%1$s\", \"%2$s\"]"
                .formatted(from, to, target.name(), nameOf(column)));
    }

    private String nameOf(int column) {
        return target.columnNames().get(column);
    }

    private Match match(Schema record) {
        return target.matcher()
                .find(record.getFields().stream().map(Schema.Field::name).toList());
    }
}
