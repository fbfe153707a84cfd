package dev.shunt.protocol;

import dev.shunt.database.Counts;
import dev.shunt.dataflow.RowChange;
import java.util.List;
import java.util.Optional;

/**
 * What a transaction deletes. The log knows that apart from its other changes, so that an overwrite upsets nobody's count.
 *
 * @param counted it does not commit if one of these has been deleted since it was read
 * @param locks as in {@link Counts}
 */
public record Deletions(KeysWritten keys, KeysRead counted, Optional<Long> locks) {
    public static final Deletions NONE = new Builder().build(Counts.NONE);

    /** More are known only by their bounds. */
    private static final int MOST_HASHES = 100_000;

    public static final class Builder {
        private final KeysWritten.Builder keys = new KeysWritten.Builder(MOST_HASHES);

        public void add(RowChange change) {
            if (change.deletes()) {
                keys.add(change);
            }
        }

        public Deletions build(Counts counts) {
            var rows = new KeysRead.Builder();
            counts.rows().forEach(rows::add);
            List<KeysRead.OfTable> tables = counts.tables().entrySet().stream()
                    .map(table -> new KeysRead.OfTable(KeyBounds.ofWholeTable(table.getKey()), table.getValue(), false))
                    .toList();
            return new Deletions(
                    keys.build(true),
                    rows.build().plus(new KeysRead(tables, new long[0], new long[0])),
                    counts.locks());
        }
    }
}
