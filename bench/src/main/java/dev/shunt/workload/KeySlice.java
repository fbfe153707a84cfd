package dev.shunt.workload;

/** One of {@code count} equal ranges of every table's first keys. Numbers start at 1. */
public record KeySlice(int number, int count) {
    public static final KeySlice WHOLE = new KeySlice(1, 1);

    public KeySlice {
        if (number < 1 || number > count) {
            throw new IllegalArgumentException("there is no part %d of %d".formatted(number, count));
        }
    }

    /** Reads a text such as {@code 3/10}. */
    public static KeySlice parse(String text) {
        if (!text.matches("\\d{1,6}/\\d{1,6}")) {
            throw new IllegalArgumentException("a part is written like 3/10, and not " + text);
        }
        int slash = text.indexOf('/');
        return new KeySlice(Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
    }

    long firstKey(TableData table) {
        return table.rows() * (number - 1) / count + 1;
    }

    long lastKey(TableData table) {
        return table.rows() * number / count;
    }
}
