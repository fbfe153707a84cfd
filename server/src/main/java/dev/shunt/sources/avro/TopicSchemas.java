package dev.shunt.sources.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Target;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.apache.avro.Schema;

/**
 * The schemas that a topic's rows have had. Each record is read by its own, so this stops the source at one that would give a column
 * another meaning than the others do. Partitions and producers mix old records with new, so it is their ids that put them in order.
 */
public final class TopicSchemas {
    /** The registry's ids. */
    public record Seen(Set<Integer> values, Set<Integer> keys) {
        public static final Seen NONE = new Seen(Set.of(), Set.of());
    }

    private final AvroReader reader;
    private final String topic;
    private final Target target;
    private final SchemaChanges changes;
    private final Set<Integer> values;
    private final Set<Integer> keys;
    /** The table may have other columns than in an earlier run, so each run judges anew. */
    private final Set<Integer> judgedValues = new HashSet<>();

    private Supplier<Optional<Schema>> latest;

    public TopicSchemas(AvroReader reader, String topic, Target target, Seen before) {
        this.reader = reader;
        this.topic = topic;
        this.target = target;
        changes = new SchemaChanges(topic, target);
        values = new TreeSet<>(before.values);
        keys = new TreeSet<>(before.keys);
        latest = askAgain();
    }

    public Seen seen() {
        return new Seen(new TreeSet<>(values), new TreeSet<>(keys));
    }

    /** Whether the subject's latest schema has a field for it. That is often registered before any record has it. */
    public boolean expects(int column) {
        return latest.get().stream()
                .flatMap(schema -> recordsIn(schema).stream())
                .anyMatch(record -> changes.fieldFor(column, record).isPresent());
    }

    /** @param described as {@link AvroReader.Datum#schema}, of a value that is about to land */
    public void admitValue(JsonNode described) {
        int id = described.path("id").intValue();
        if (judgedValues.contains(id)) {
            return;
        }
        latest = askAgain();
        Schema schema = reader.schemaOf(id).orElseThrow(() -> reader.registry().lacks(id));
        recordsIn(schema).forEach(changes::requireNoAliasIsFollowed);
        for (int other : values) {
            if (other != id) {
                reader.schemaOf(other)
                        .ifPresent(known -> compare(other < id ? known : schema, other < id ? schema : known));
            }
        }
        if (recordsIn(schema).stream()
                .anyMatch(record -> !changes.lacking(record).isEmpty())) {
            latest.get().ifPresent(newest -> compareWithLatest(schema, newest));
        }
        values.add(id);
        judgedValues.add(id);
    }

    /** The same for a key. */
    public void admitKey(JsonNode described) {
        int id = described.path("id").intValue();
        if (keys.contains(id)) {
            return;
        }
        Schema schema = reader.schemaOf(id).orElseThrow(() -> reader.registry().lacks(id));
        for (int other : keys) {
            if (reader.schemaOf(other)
                    .filter(known -> SchemaChanges.areSpeltOtherwise(known, schema))
                    .isPresent()) {
                throw Halt.stopped(
                        ("some keys of topic %s have a string where others have bytes, which are read in Base64, so they"
                                        + " name other rows of %s; follow a topic whose keys are all of one type")
                                .formatted(topic, target.name()));
            }
        }
        keys.add(id);
    }

    private void compare(Schema older, Schema newer) {
        for (Schema before : recordsIn(older)) {
            for (Schema after : recordsIn(newer)) {
                changes.requireSameSpelling(before, after);
                if (areOfOneKind(before, after) || (isOneRecord(older) && isOneRecord(newer) && hasOneKind())) {
                    changes.requireNoneHasLeft(before, after, column -> isInTheLatest(column, after));
                    changes.requireNoneWasRenamed(before, after);
                }
            }
        }
    }

    private boolean isInTheLatest(int column, Schema kind) {
        return latest.get().stream()
                .flatMap(schema -> recordsIn(schema).stream())
                .filter(record -> hasOneKind() || areOfOneKind(kind, record))
                .anyMatch(record -> changes.fieldFor(column, record).isPresent());
    }

    /** Its own records may all be yet to come, and those before them may have been read by a release that noted no schemas. */
    private void compareWithLatest(Schema schema, Schema newest) {
        if (isOneRecord(schema) && schema.equals(newest)) {
            changes.requireAllFields(recordsIn(schema).getFirst());
        }
        for (Schema before : recordsIn(schema)) {
            for (Schema after : recordsIn(newest)) {
                if (areOfOneKind(before, after) || (isOneRecord(schema) && isOneRecord(newest))) {
                    changes.requireNoneWasRenamed(before, after);
                }
            }
        }
    }

    /** A topic of several kinds of event has a union, or a subject for each. In any other, a record of another name is the same one. */
    private boolean hasOneKind() {
        return latest.get().filter(TopicSchemas::isOneRecord).isPresent();
    }

    private static boolean areOfOneKind(Schema before, Schema after) {
        return before.getFullName().equals(after.getFullName())
                || after.getAliases().contains(before.getFullName());
    }

    private static boolean isOneRecord(Schema schema) {
        return recordsIn(schema).size() == 1;
    }

    private static List<Schema> recordsIn(Schema schema) {
        return ConnectSchemas.branchesOf(schema).stream()
                .filter(branch -> branch.getType() == Schema.Type.RECORD)
                .toList();
    }

    private Supplier<Optional<Schema>> askAgain() {
        return Suppliers.memoize(() -> reader.registry().latestIfReadable(topic + "-value"));
    }
}
