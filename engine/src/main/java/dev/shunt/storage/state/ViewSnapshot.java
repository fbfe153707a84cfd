package dev.shunt.storage.state;

import dev.shunt.storage.StateReader;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.memory.BlockCache;
import dev.shunt.storage.run.KeyRange;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** A hold on one view. */
final class ViewSnapshot implements StateSnapshot {
    /** Null once closed, so that a forgotten reference to the snapshot keeps no runs alive. */
    private final AtomicReference<View> held;

    private final RunLedger ledger;

    private final BlockCache.Scope blocks;

    ViewSnapshot(View view, RunLedger ledger, BlockCache.Scope blocks) {
        this.blocks = blocks;
        this.held = new AtomicReference<>(view);
        this.ledger = ledger;
        view.disk().retain();
        ledger.snapshotOpened(view.epoch());
    }

    @Override
    public byte[] get(int space, byte[] key) {
        return Overlays.get(chain(space), key);
    }

    @Override
    public <T> T getImmutable(int space, long number, Function<byte[], T> decoder) {
        openView();
        return blocks.get(space, number, () -> get(space, StateReader.keyOf(number)), decoder);
    }

    @Override
    public byte[][] getAll(int space, List<byte[]> keys) {
        return Overlays.getAll(chain(space), keys);
    }

    @Override
    public Entries scan(int space, byte[] prefix, byte[] from) {
        return new LiveEntries(Overlays.cursor(chain(space), new KeyRange(prefix, from)), this::openView);
    }

    @Override
    public long approximateBytes(int space, byte[] from, byte[] until) {
        return Arrays.stream(chain(space))
                .mapToLong(layer -> layer.approximateBytes(from, until))
                .sum();
    }

    private SealedLayer[] chain(int space) {
        View view = openView();
        List<Integer> layers = view.layout().chains().get(space);
        if (layers == null) {
            throw new IllegalArgumentException("The snapshot has no space " + space);
        }
        SealedLayer[] chain = new SealedLayer[layers.size()];
        for (int level = 0; level < chain.length; level++) {
            chain[level] = view.layer(layers.get(level));
        }
        return chain;
    }

    private View openView() {
        View view = held.get();
        if (view == null) {
            throw new StorageException("The snapshot is closed");
        }
        view.disk().checkOpen();
        return view;
    }

    @Override
    public void close() {
        View view = held.getAndSet(null);
        if (view != null) {
            ledger.snapshotClosed(view.epoch());
            view.disk().release();
        }
    }
}
