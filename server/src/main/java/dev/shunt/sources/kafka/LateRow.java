package dev.shunt.sources.kafka;

/** Ends a reading that has committed a snapshot without one of its rows. Debezium counts none, so only the row itself shows that. */
final class LateRow extends RuntimeException {
    private static final long serialVersionUID = 1;

    LateRow(Change row) {
        super(
                "the snapshot's row at %s came after the rest had landed, so the tables lacked rows until they were read again"
                        .formatted(RowWriter.placeOf(row.record())));
    }
}
