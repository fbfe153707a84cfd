package dev.shunt.sources.kafka;

import dev.shunt.sources.compare.Pace;
import dev.shunt.sources.compare.StreamProgress;
import dev.shunt.sources.sink.Target;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a reader's transactions from landing while a table is in {@link Doubt}, and compares that with its origin. The reader takes
 * more of them whenever the comparison needs the stream to catch up.
 */
final class Proof implements Pace {
    interface Work {
        void run() throws InterruptedException;
    }

    private final OriginLook look;
    private final List<OriginTable> tables;
    private final Work reading;
    private final Runnable reporting;
    private final Map<Target, Doubt> open = new LinkedHashMap<>();
    private Reach reach = Reach.NONE;
    private boolean isDue;

    Proof(OriginLook look, List<OriginTable> tables, Work reading, Runnable reporting) {
        this.look = look;
        this.tables = tables;
        this.reading = reading;
        this.reporting = reporting;
    }

    /** For each moment at which the tables might otherwise be committed. */
    boolean holdsBack(Reach whole) {
        reach = whole;
        isDue = tables.stream().anyMatch(OriginTable::isInDoubt);
        return isPending();
    }

    boolean isPending() {
        return !open.isEmpty() || tables.stream().anyMatch(OriginTable::isInDoubt);
    }

    /** For when a snapshot begins to replace the tables. */
    void startOver() {
        reach = Reach.NONE;
        isDue = false;
    }

    void runIfDue() throws InterruptedException {
        if (isDue) {
            tables.forEach(table -> table.takeDoubt().ifPresent(doubt -> open.put(table.target(), doubt)));
            look.prove(open, this);
            open.clear();
            isDue = false;
        }
    }

    /** An ending for the source's status. */
    String describe() {
        String reason = open.values().stream()
                .flatMap(doubt ->
                        doubt instanceof Doubt.OfTheStream lost ? Stream.of(", as " + lost.why()) : Stream.empty())
                .findFirst()
                .orElse("");
        return open.isEmpty()
                ? ""
                : open.keySet().stream()
                        .map(Target::name)
                        .collect(Collectors.joining(", ", "; it is comparing ", " with the origin" + reason));
    }

    @Override
    public void rest() {
        reporting.run();
    }

    @Override
    public void awaitMore() throws InterruptedException {
        reading.run();
        reporting.run();
    }

    @Override
    public StreamProgress progress() {
        return reach;
    }
}
