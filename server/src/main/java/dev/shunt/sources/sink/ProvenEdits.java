package dev.shunt.sources.sink;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceSpec.Decimals;
import dev.shunt.admin.SourceSpec.Envelope;
import dev.shunt.value.Type;
import java.util.Optional;

/**
 * The edits after which a source's table holds what it would if it had been declared so from the start. After any other it is read from
 * its origin again, since a cast of what was stored need not be what the origin's text would have given: {@code '007'} has become 7, and
 * {@code true} was sent as {@code t}. Each case relies on the migration's test, which lets a stored value pass only if it fits exactly.
 */
final class ProvenEdits {
    private ProvenEdits() {}

    static boolean keepsValues(Type from, Type to, boolean isInKey) {
        if (from.equals(to)) {
            return true;
        } else if (from.kind().isArray() || to.kind().isArray()) {
            return from.kind().isArray() && to.kind().isArray() && keepsValues(from.element(), to.element(), isInKey);
        }
        return switch (from.kind()) {
            // An integer is never rounded, and these types read its digits as the same number. A key's may spell it
            // otherwise.
            case SMALLINT, INT, BIGINT ->
                to.kind().integral()
                        || (!isInKey && to.kind() == Type.Kind.NUMERIC)
                        || (!isInKey && to.kind() == Type.Kind.DOUBLE && from.kind() != Type.Kind.BIGINT);
            // The rest differ only in what they round off, which the source notes: see InexactColumns. It rounds no
            // key.
            case TEXT, VARCHAR -> to.kind().textual();
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> to.kind() == from.kind();
            // Without a scale it would have the origin's zeros, and in a key the scale decides which spelling is taken.
            case NUMERIC ->
                to.kind() == Type.Kind.NUMERIC
                        && to.precision() != Type.UNCONSTRAINED
                        && (!isInKey || from.scale() == to.scale());
            default -> false;
        };
    }

    /**
     * Whether the records that have been read mean the same rows. A record is either JSON or Avro, so that does not count. To ignore keys
     * from now on needs nothing of the old records, but to heed them does: they must have been found to be the rows'.
     */
    static boolean keepsRows(SourceSpec.Kafka before, SourceSpec.Kafka after) {
        return envelopeOf(before) == envelopeOf(after)
                || (envelopeOf(before) == Envelope.UPSERT && envelopeOf(after) == Envelope.NONE);
    }

    /** Whether they mean the same values of this type. One that needed a setting which was absent was unreadable, and so has not landed. */
    static boolean keepsValues(SourceSpec.Kafka before, SourceSpec.Kafka after, Type type) {
        return switch (type.kind().element()) {
            case NUMERIC -> decimalsOf(before).isEmpty() || decimalsOf(before).equals(decimalsOf(after));
            case TIME, TIMESTAMP, TIMESTAMPTZ ->
                before.timestamps().isEmpty() || before.timestamps().equals(after.timestamps());
            default -> true;
        };
    }

    private static Envelope envelopeOf(SourceSpec.Kafka spec) {
        return spec.hasDebeziumsEnvelope() ? Envelope.DEBEZIUM : spec.envelope().orElse(Envelope.UPSERT);
    }

    private static Optional<Decimals> decimalsOf(SourceSpec.Kafka spec) {
        return spec.decimals().or(() -> Optional.of(Decimals.STRING).filter(_ -> !spec.hasDebeziumsEnvelope()));
    }
}
