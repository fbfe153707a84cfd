package dev.shunt.storage.state;

import dev.shunt.storage.StorageException;
import dev.shunt.storage.checkpoint.Pin;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The pins of one piece of work, which another thread may end at any time. */
final class Pins implements Consumer<Pin>, AutoCloseable {
    private final List<Pin> pins = new ArrayList<>();
    private boolean closed;

    @Override
    public synchronized void accept(Pin pin) {
        if (closed) {
            pin.close();
            throw new StorageException("The work that this file was for has ended");
        }
        pins.add(pin);
    }

    @Override
    public synchronized void close() {
        closed = true;
        pins.forEach(Pin::close);
        pins.clear();
    }
}
