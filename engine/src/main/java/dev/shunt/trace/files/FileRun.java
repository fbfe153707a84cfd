package dev.shunt.trace.files;

import dev.shunt.trace.PackedRun;
import dev.shunt.work.WorkFailure;

/** A run in a file. Nothing is read until its rows are. */
public final class FileRun extends PackedRun {
    private final CheckedFiles files;
    private final SavedRun saved;
    private final String name;

    private FileRun(CheckedFiles files, SavedRun saved) {
        super(saved.summary());
        this.files = files;
        this.saved = saved;
        name = saved.file().name();
    }

    public static FileRun open(CheckedFiles files, SavedRun saved) {
        return new FileRun(files, saved);
    }

    public SavedRun saved() {
        return saved;
    }

    @Override
    protected void read(long offset, byte[] into, int at, int length) {
        read(new long[] {offset}, new int[] {length}, 1, into, at);
    }

    @Override
    protected void read(long[] offsets, int[] lengths, int count, byte[] into, int at) {
        moveToFile(offsets, count);
        files.reading(name, () -> {
            files.folder().readBlocks(name, offsets, lengths, count, into, at);
            return null;
        });
    }

    @Override
    protected void willRead(long[] offsets, int[] lengths, int count) {
        moveToFile(offsets, count);
        files.folder().willRead(name, offsets, lengths, count);
    }

    private void moveToFile(long[] offsets, int count) {
        for (int part = 0; part < count; part++) {
            offsets[part] += saved.offset();
        }
    }

    @Override
    protected boolean isCold() {
        return files.folder().isCold(name);
    }

    @Override
    protected WorkFailure damage(long offset) {
        return files.damage(name, "the bytes from %d on fail their checksum".formatted(saved.offset() + offset));
    }
}
