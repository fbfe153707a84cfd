package dev.shunt.workload;

/** Sums over some of a table's rows, one for each of its {@link TableData#measures}. They wrap round at 64 bits. */
public final class ColumnTotals {
    /** An aggregate in SQL. It is {@code lasting} if no update changes it. */
    public record Measure(String sql, boolean lasting) {}

    private final long[] sums;

    public ColumnTotals(TableData table) {
        sums = new long[table.measures().size()];
    }

    public void add(int measure, long amount) {
        sums[measure] += amount;
    }

    public void addAll(ColumnTotals other) {
        for (int measure = 0; measure < sums.length; measure++) {
            sums[measure] += other.sums[measure];
        }
    }

    public void subtractAll(ColumnTotals other) {
        for (int measure = 0; measure < sums.length; measure++) {
            sums[measure] -= other.sums[measure];
        }
    }

    public long get(int measure) {
        return sums[measure];
    }

    public long rows() {
        return sums[0];
    }
}
