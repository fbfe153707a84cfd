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
        files.reading(name, () -> {
            files.folder().readBlock(name, saved.offset() + offset, into, at, length);
            return null;
        });
    }

    @Override
    protected void willRead(long[] offsets, int[] lengths, int count) {
        for (int block = 0; block < count; block++) {
            offsets[block] += saved.offset();
        }
        files.folder().willRead(name, offsets, lengths, count);
    }

    @Override
    protected WorkFailure damage(long offset) {
        return files.damage(name, "the bytes from %d on fail their checksum".formatted(saved.offset() + offset));
    }
}
