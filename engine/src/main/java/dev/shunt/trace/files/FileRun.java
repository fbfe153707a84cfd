package dev.shunt.trace.files;

import dev.shunt.codec.Codec;
import dev.shunt.trace.Run;
import java.util.List;

/** A run in a file. The list of its blocks stays on the heap, and a block is checked each time that it is read. */
public final class FileRun implements Run {
    /** As it lies in the file, after the blocks. */
    record Index(List<Block> blocks) {}

    private final CheckedFiles files;
    private final SavedRun saved;
    private final List<Block> blocks;
    private final long[] offsets;
    private final long rows;

    FileRun(CheckedFiles files, SavedRun saved, List<Block> blocks) {
        this.files = files;
        this.saved = saved;
        this.blocks = blocks;
        rows = blocks.stream().mapToLong(Block::rows).sum();
        offsets = new long[blocks.size()];
        long offset = saved.offset();
        for (int block = 0;
                block < offsets.length;
                offset += blocks.get(block++).bytes()) {
            offsets[block] = offset;
        }
    }

    public static FileRun open(CheckedFiles files, SavedRun saved) {
        byte[] index = files.read(saved.file().name(), saved.indexOffset(), saved.indexBytes(), saved.indexChecksum());
        return new FileRun(files, saved, Codec.decode(index, Index.class).blocks());
    }

    public SavedRun saved() {
        return saved;
    }

    @Override
    public List<Block> blocks() {
        return blocks;
    }

    @Override
    public byte[] read(int block) {
        return files.read(
                saved.file().name(),
                offsets[block],
                blocks.get(block).bytes(),
                blocks.get(block).checksum());
    }

    @Override
    public long bytes() {
        return saved.bytes();
    }

    @Override
    public long rows() {
        return rows;
    }
}
