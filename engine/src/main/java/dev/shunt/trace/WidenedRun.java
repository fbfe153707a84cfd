package dev.shunt.trace;

import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.ValueBounds;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A run that has gained columns, and was not written again. They lie in a second run, whose n-th row belongs to the n-th of the first.
 * A merge reads both and writes one, so the division lasts only until these rows are next merged.
 *
 * <p>The new columns come last in the order. The rows differ before those, so each old position is a prefix of the new one, and
 * the first run's fences and filters still hold.
 */
public final class WidenedRun extends Run {
    private final Run narrower;
    private final Run further;
    private final int narrowerWidth;
    private final int width;

    /** @param further as many rows, of the columns from {@code narrowerWidth} up to {@code width} */
    public WidenedRun(Run narrower, Run further, int narrowerWidth, int width) {
        if (narrower.rows() != further.rows()) {
            throw new IllegalArgumentException(
                    "A run of %d rows cannot gain the columns of %d".formatted(narrower.rows(), further.rows()));
        }
        this.narrower = narrower;
        this.further = further;
        this.narrowerWidth = narrowerWidth;
        this.width = width;
    }

    public Run narrower() {
        return narrower;
    }

    public Run further() {
        return further;
    }

    public int narrowerWidth() {
        return narrowerWidth;
    }

    public int width() {
        return width;
    }

    /** The same rows, from parts that have been moved. */
    public WidenedRun with(Run otherNarrower, Run otherFurther) {
        return new WidenedRun(otherNarrower, otherFurther, narrowerWidth, width);
    }

    @Override
    public List<Run> parts() {
        return Stream.concat(narrower.parts().stream(), Stream.of(further)).toList();
    }

    @Override
    public long rows() {
        return narrower.rows();
    }

    @Override
    public long retractions() {
        return narrower.retractions();
    }

    @Override
    public long bytes() {
        return narrower.bytes() + further.bytes();
    }

    @Override
    public long heapBytes() {
        return narrower.heapBytes() + further.heapBytes();
    }

    @Override
    public RunSummary writeTo(RunWriter.Output output, RunFormat format) {
        throw new IllegalStateException("A widened run is moved a part at a time");
    }

    @Override
    byte[] firstPosition() {
        return narrower.firstPosition();
    }

    @Override
    int blockCount() {
        return narrower.blockCount();
    }

    @Override
    long rowsBefore(int block) {
        return narrower.rowsBefore(block);
    }

    @Override
    int blockOfRow(long row) {
        return narrower.blockOfRow(row);
    }

    @Override
    RunBlock block(int block, BlockBuffer buffer) {
        return widened(narrower.block(block, buffer), block, buffer);
    }

    @Override
    int blocks(int[] indexes, int count, BlockBuffer buffer, RunBlock[] into) {
        int taken = narrower.blocks(indexes, count, buffer, into);
        for (int place = 0; place < taken; place++) {
            into[place] = widened(into[place], indexes[place], buffer);
        }
        return taken;
    }

    private RunBlock widened(RunBlock narrow, int block, BlockBuffer buffer) {
        return new RunBlock(
                this,
                new WidenedColumns(this, narrow, block, buffer),
                narrow.rows(),
                width,
                narrow.bytes() + further.bytes() / rows() * narrow.rows());
    }

    @Override
    Screen screen(int block, ValueBounds bounds) {
        return narrower.screen(
                block,
                new ValueBounds(bounds.limits().stream()
                        .filter(limit -> limit.column() < narrowerWidth)
                        .toList()));
    }

    @Override
    void readAhead(int[] indexes, BitSet columns) {
        narrower.readAhead(indexes, columns);
    }

    @Override
    protected boolean isCold() {
        return narrower.isCold();
    }

    @Override
    void countMiss(int block) {
        narrower.countMiss(block);
    }

    @Override
    boolean mayOverlap(EncodedKeys start, EncodedKeys end) {
        return narrower.mayOverlap(start, end);
    }

    @Override
    int blockOf(RowOrder order, EncodedKeys bound) {
        return narrower.blockOf(ofNarrower(order), bound);
    }

    @Override
    boolean mayGoOn(int block, Keys keys, int key) {
        return narrower.mayGoOn(block, keys, key);
    }

    @Override
    void narrow(RowOrder order, Candidates candidates) {
        narrower.narrow(ofNarrower(order), candidates);
    }

    private RowOrder ofNarrower(RowOrder order) {
        return new RowOrder(order.parts().subList(0, order.parts().size() - (width - narrowerWidth)));
    }

    /** Each trace that holds it makes its own when a part is moved, and forks must still be seen to share it. */
    @Override
    public boolean equals(Object other) {
        return other instanceof WidenedRun run && narrower.equals(run.narrower) && further.equals(run.further);
    }

    @Override
    public int hashCode() {
        return Objects.hash(narrower, further);
    }
}
