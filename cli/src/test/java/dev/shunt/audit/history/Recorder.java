package dev.shunt.audit.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** The one clock of a run, and its record: a file with an event on each line. */
public final class Recorder implements AutoCloseable {
    private final long origin = System.nanoTime();
    private final Writer file;
    private final AtomicReference<CompletableFuture<Boolean>> nextEndOfACopy =
            new AtomicReference<>(new CompletableFuture<>());
    private volatile long newestAcknowledgedStart;

    public Recorder(Path path) throws IOException {
        Files.createDirectories(path.toAbsolutePath().getParent());
        file = Files.newBufferedWriter(path);
    }

    public long now() {
        return (System.nanoTime() - origin) / 1000;
    }

    public synchronized void add(Event event) {
        if (event instanceof Event.Write write && write.call().done()) {
            newestAcknowledgedStart =
                    Math.max(newestAcknowledgedStart, write.call().start());
        }
        try {
            file.write(History.JSON.writeValueAsString(event) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean acknowledgedAWriteBegunAfter(long time) {
        return newestAcknowledgedStart > time;
    }

    /** All its lines are sent, and its commit is next. */
    public void endOfACopy() {
        nextEndOfACopy.getAndSet(new CompletableFuture<>()).complete(true);
    }

    public boolean awaitTheEndOfACopy(int seconds) {
        return nextEndOfACopy
                .get()
                .copy()
                .completeOnTimeout(false, seconds, TimeUnit.SECONDS)
                .join();
    }

    public void complain(String text) {
        announce(text);
        add(new Event.Complaint(now(), text));
    }

    /** Gives both clocks, so that the record can be laid beside the nodes' logs. */
    public void announce(String text) {
        System.out.println(Instant.now() + " at " + History.seconds(now()) + ": " + text);
    }

    @Override
    public synchronized void close() throws IOException {
        file.close();
    }
}
