package dev.shunt.value.vector;

/**
 * The values of one column that many {@link PackedColumns} share, such as the few statuses of an order. They are stored and decoded
 * once for all, and are kept on the heap, so only a few short values that repeat are let in.
 */
final class CommonValues {
    private static final int MOST_VALUES = 512;
    private static final int MOST_HEAP_BYTES_OF_VALUE = 512;
    private static final int MOST_HEAP_BYTES = 64 << 10;

    /** How many vectors are not even tried after one did not fit. */
    private static final int MOST_PAUSE = 64;

    private final Dictionary values = new Dictionary();
    private long heapBytes;
    private int pause;
    private int nextPause;

    /** The codes of the first so many rows. Null, with nothing added, if not all of their values can be common ones. */
    int[] encode(Vector column, int rows) {
        if (pause > 0) {
            pause--;
            return null;
        }
        int[] codes = null;
        if (!(column instanceof Utf8Vector texts) || texts.repeats(rows)) {
            var vector = (Vector.Coded) Vectors.decoded(column, rows);
            codes = values.findAll(vector, rows);
            codes = codes == null && Dictionary.repeats(vector, 0, rows) ? admit(vector, rows) : codes;
        }
        pause = codes == null ? nextPause : 0;
        nextPause = codes == null ? Math.min(MOST_PAUSE, 4 * nextPause + 1) : 0;
        return codes;
    }

    private int[] admit(Vector.Coded vector, int rows) {
        var own = new Dictionary();
        int[] codes = own.codesOf(vector, 0, rows);
        if (!tryMakeRoom(own, rows)) {
            return null;
        }
        var renumbered = new int[own.size()];
        for (int code = 0; code < renumbered.length; code++) {
            renumbered[code] = values.codeOf(own.get(code));
        }
        for (int row = 0; row < rows; row++) {
            codes[row] = renumbered[codes[row]];
        }
        return codes;
    }

    private boolean tryMakeRoom(Dictionary own, int rows) {
        int room = Math.min(MOST_VALUES - values.size(), rows / 2);
        long bytes = heapBytes;
        for (int code = 0; code < own.size(); code++) {
            Object value = own.get(code);
            if (values.find(value) < 0) {
                long more = Vectors.heapBytes(value);
                bytes += more;
                if (--room < 0 || more > MOST_HEAP_BYTES_OF_VALUE || bytes > MOST_HEAP_BYTES) {
                    return false;
                }
            }
        }
        heapBytes = bytes;
        return true;
    }

    Object[] values() {
        return values.values();
    }
}
