package dev.shunt.storage.state;

import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicReference;

/** One holder's view of a seal. */
final class SealSnapshot implements StateSnapshot {
    private final AtomicReference<Seal> seal;
    private final Runnable onClose;

    SealSnapshot(Seal seal, Runnable onClose) {
        this.seal = new AtomicReference<>(seal);
        this.onClose = onClose;
        seal.pin().share();
    }

    @Override
    public SortedSet<Space> heldSpaces() {
        return open().names();
    }

    @Override
    public Map<String, Trace> traces(Space space) {
        return open().spaces().getOrDefault(space, SpaceContents.NONE).traces();
    }

    @Override
    public Optional<byte[]> note(Space space) {
        return open().spaces().getOrDefault(space, SpaceContents.NONE).note();
    }

    private Seal open() {
        Seal open = seal.get();
        if (open == null) {
            throw new StorageException("The snapshot is closed");
        }
        return open;
    }

    @Override
    public void close() {
        Seal open = seal.getAndSet(null);
        if (open != null) {
            open.pin().close();
            onClose.run();
        }
    }
}
