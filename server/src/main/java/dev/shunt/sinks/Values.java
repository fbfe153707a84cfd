package dev.shunt.sinks;

import dev.shunt.sources.avro.EnvelopeWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;

/**
 * Makes the values of a sink's records. A memo is what it needs to know of the row that a key had. One that is made is never empty;
 * null or an empty one stands for no row.
 */
sealed interface Values {
    byte[] memoOfSent(byte[] value);

    /** It is not for {@link #isOf}. */
    byte[] memoOfRetracted(Object[] row);

    /** Whether the topic has this row already. */
    boolean isOf(byte[] memo, Object[] row);

    /** If not, {@link #upsert} needs no memo. */
    boolean tellsOldRows();

    byte[] upsert(byte[] memo, Object[] row);

    /** What comes before the tombstone. */
    Optional<byte[]> deletion(byte[] memo);

    /** The value is the row. */
    record Bare(Rows rows) implements Values {
        private static final byte[] SOME_ROW = {1};

        @Override
        public byte[] memoOfSent(byte[] value) {
            try {
                return MessageDigest.getInstance("SHA-256").digest(value);
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException(e);
            }
        }

        @Override
        public byte[] memoOfRetracted(Object[] row) {
            return SOME_ROW;
        }

        @Override
        public boolean isOf(byte[] memo, Object[] row) {
            return memo != null && Arrays.equals(memo, memoOfSent(rows.of(row)));
        }

        @Override
        public boolean tellsOldRows() {
            return false;
        }

        @Override
        public byte[] upsert(byte[] memo, Object[] row) {
            return rows.of(row);
        }

        @Override
        public Optional<byte[]> deletion(byte[] memo) {
            return Optional.empty();
        }
    }

    /** Debezium's. A memo is a mark and the row, or only the mark if the row is not of this schema. A row has at least a byte. */
    record Enveloped(EnvelopeWriter envelope, Function<Object[], byte[]> datum) implements Values {
        @Override
        public byte[] memoOfSent(byte[] value) {
            return marked(envelope.rowAfter(value).orElse(new byte[0]));
        }

        @Override
        public byte[] memoOfRetracted(Object[] row) {
            return marked(datum.apply(row));
        }

        @Override
        public boolean isOf(byte[] memo, Object[] row) {
            return memo != null && Arrays.equals(memo, memoOfRetracted(row));
        }

        @Override
        public boolean tellsOldRows() {
            return true;
        }

        /** A row that replaces an unknown one is as a snapshot's. */
        @Override
        public byte[] upsert(byte[] memo, Object[] row) {
            Optional<byte[]> before = rowIn(memo);
            String operation = before.isPresent() ? "u" : memo == null || memo.length == 0 ? "c" : "r";
            return envelope.write(before, Optional.of(datum.apply(row)), operation);
        }

        /** Consumers of this envelope fail at a deletion that has no row, and skip a tombstone. */
        @Override
        public Optional<byte[]> deletion(byte[] memo) {
            return rowIn(memo).map(before -> envelope.write(Optional.of(before), Optional.empty(), "d"));
        }

        private static byte[] marked(byte[] row) {
            return ByteBuffer.allocate(1 + row.length).put((byte) 1).put(row).array();
        }

        private static Optional<byte[]> rowIn(byte[] memo) {
            return Optional.ofNullable(memo)
                    .filter(bytes -> bytes.length > 1)
                    .map(bytes -> Arrays.copyOfRange(bytes, 1, bytes.length));
        }
    }
}
