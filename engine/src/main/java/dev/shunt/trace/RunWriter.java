package dev.shunt.trace;

import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Cuts consolidated rows, which come in order, into the blocks of one run. */
public final class RunWriter {
    private final RowOrder order;
    private final Consumer<byte[]> output;
    private final WorkContext work;
    private final List<Run.Block> blocks = new ArrayList<>();

    public RunWriter(RowOrder order, Consumer<byte[]> output, WorkContext work) {
        this.order = order;
        this.output = output;
        this.work = work;
    }

    /** A run on the heap. */
    public static Run inMemory(RowOrder order, List<WeightedBatch> batches, WorkContext work) {
        var contents = new ArrayList<byte[]>();
        var writer = new RunWriter(order, contents::add, work);
        batches.forEach(writer::add);
        return new HeapRun(writer.blocks(), contents);
    }

    public void add(WeightedBatch rows) {
        for (WeightedBatch block : rows.cutIntoBlocks(work.sizes().blockRows())) {
            byte[] packed = block.pack();
            blocks.add(new Run.Block(
                    order.position(block, block.size() - 1), block.size(), packed.length, checksum(packed)));
            output.accept(packed);
        }
        work.countWritten(rows.size());
    }

    public List<Run.Block> blocks() {
        return List.copyOf(blocks);
    }

    public static int checksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    private static final class HeapRun implements Run {
        private final List<Block> blocks;
        private final List<byte[]> contents;
        private final long rows;

        HeapRun(List<Block> blocks, List<byte[]> contents) {
            this.blocks = blocks;
            this.contents = contents;
            this.rows = blocks.stream().mapToLong(Block::rows).sum();
        }

        @Override
        public List<Block> blocks() {
            return blocks;
        }

        @Override
        public byte[] read(int block) {
            return contents.get(block);
        }

        @Override
        public long rows() {
            return rows;
        }
    }
}
