package dev.shunt.backup;

import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Counts rows from any thread, and says now and then how many there have been. */
final class RowCounter implements LongConsumer {
    private static final Duration QUIET = Duration.ofSeconds(5);

    private final Consumer<String> commentary;
    private long rows;
    private long lastSaidAt = System.nanoTime();

    RowCounter(Consumer<String> commentary) {
        this.commentary = commentary;
    }

    @Override
    public synchronized void accept(long more) {
        rows += more;
        if (System.nanoTime() - lastSaidAt > QUIET.toNanos()) {
            lastSaidAt = System.nanoTime();
            commentary.accept(String.format(Locale.ROOT, "%,d rows so far.", rows));
        }
    }
}
