package dev.shunt.engine.build;

import java.util.ArrayList;
import java.util.List;

/** For small runs of the engine that must not touch a disk. */
public final class MemorySpillFile implements SpillFile {
    private final List<byte[]> pieces = new ArrayList<>();

    @Override
    public synchronized long append(byte[] bytes) {
        pieces.add(bytes.clone());
        return pieces.size() - 1L;
    }

    @Override
    public synchronized byte[] read(long start, int length) {
        return pieces.get((int) start).clone();
    }

    @Override
    public void close() {}
}
