package dev.shunt.log;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/** An applier that remembers the number at the start of each entry, and answers with the place that it got. */
final class Ledger implements LogApplier {
    static final long POISON = -1;

    private volatile long checkpoint;
    private final List<Long> numbers = new ArrayList<>();
    private int entriesApplied;
    private final AtomicReference<Duration> stall = new AtomicReference<>(Duration.ZERO);
    private volatile int numbersInLastSnapshot;
    private long misread;
    private volatile boolean knowsItsMistakes;
    private volatile boolean leads;
    private volatile long term;

    static byte[] entry(long number, int bytes) {
        return ByteBuffer.allocate(bytes).putLong(number).array();
    }

    static int placeIn(byte[] reply) {
        return ByteBuffer.wrap(reply).getInt();
    }

    synchronized List<Long> numbers() {
        return List.copyOf(numbers);
    }

    /** Without those that came in a snapshot. */
    synchronized int entriesApplied() {
        return entriesApplied;
    }

    /** As a bug would, each time that it applies the entry. */
    synchronized void misread(long number) {
        misread = number;
    }

    /** The same, and its state then shows that. */
    void misreadKnowingly(long number) {
        knowsItsMistakes = true;
        misread(number);
    }

    boolean leads() {
        return leads;
    }

    boolean everLed() {
        return term > 0;
    }

    long term() {
        return term;
    }

    @Override
    public synchronized byte[] apply(long term, byte[] entry) {
        long number = ByteBuffer.wrap(entry).getLong();
        if (number == POISON) {
            throw new IllegalStateException("poisoned");
        }
        numbers.add(number == misread ? -number : number);
        entriesApplied++;
        return ByteBuffer.allocate(Integer.BYTES).putInt(numbers.size() - 1).array();
    }

    @Override
    public Snapshot snapshot() {
        return new Numbers(numbers(), this);
    }

    /** As on a busy machine, the next snapshot takes this long without using a processor. */
    void stallNextSnapshot(Duration time) {
        stall.set(time);
    }

    int numbersInLastSnapshot() {
        return numbersInLastSnapshot;
    }

    private record Numbers(List<Long> captured, Ledger of) implements Snapshot {
        @Override
        public void writeTo(OutputStream output) throws IOException {
            LockSupport.parkNanos(of.stall.getAndSet(Duration.ZERO).toNanos());
            of.numbersInLastSnapshot = captured.size();
            try (var data = new DataOutputStream(output)) {
                data.writeInt(captured.size());
                for (long number : captured) {
                    data.writeLong(number);
                }
            }
        }

        @Override
        public long digest() {
            return captured.hashCode();
        }

        @Override
        public boolean contradictsItsLog() {
            return of.knowsItsMistakes && captured.stream().anyMatch(number -> number < 0);
        }
    }

    @Override
    public synchronized void restore(InputStream snapshot) throws IOException {
        var data = new DataInputStream(snapshot);
        numbers.clear();
        for (int left = data.readInt(); left > 0; left--) {
            numbers.add(data.readLong());
        }
    }

    @Override
    public void elected(long term) {
        if (leads) {
            throw new IllegalStateException("elected twice");
        }
        this.term = term;
        leads = true;
    }

    @Override
    public void deposed() {
        leads = false;
    }

    void checkpoint() {
        checkpoint = numbers().size();
    }

    @Override
    public long checkpointNumber() {
        return checkpoint;
    }
}
