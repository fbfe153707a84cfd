package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.FillPace;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.BiPredicate;

/** The tables of one run whose hidden or widened columns are being filled, one after another. */
final class TopicFills implements AutoCloseable {
    /** A stream that is further behind gets all the time. */
    private static final long MOST_LAG_MILLIS = 3_000;

    private final SourceSpec.Kafka spec;
    private final Sink sink;
    private final TopicAdmin admin;
    private final FillPace pace;
    private final Deque<Target> tables = new ArrayDeque<>();
    private final boolean mayTakeRounded;
    private Optional<TopicFill> current = Optional.empty();

    TopicFills(SourceSpec.Kafka spec, Sink sink, TopicAdmin admin, FillPace pace, boolean mayTakeRounded) {
        this.mayTakeRounded = mayTakeRounded;
        this.pace = pace;
        this.spec = spec;
        this.sink = sink;
        this.admin = admin;
    }

    /** For a table that has a position. True if all that it lacks is hidden, so that it can go on from there. */
    boolean takes(Target table) {
        return sink.beginFill(table) && tables.add(table);
    }

    /** The same if all that it lacks is what widened columns had rounded off. A comparison with an origin would stop at that. */
    boolean takesRounded(Target table) {
        return mayTakeRounded && sink.beginFillOfRounded(table) && tables.add(table);
    }

    /** Whether readers still see rounded values. */
    boolean hasRounded() {
        return tables.stream().anyMatch(table -> !sink.widenedColumns(table).isEmpty());
    }

    boolean isDue() {
        return !tables.isEmpty()
                && !pace.isResting()
                && System.currentTimeMillis() - sink.currentAtMillis() < MOST_LAG_MILLIS;
    }

    String describe() {
        return current.map(TopicFill::describe).orElse("");
    }

    /** See {@link TopicFill#step}. */
    void step(Offsets position, BiPredicate<Target, Doubt> isProved) {
        if (sink.isFilling(tables.getFirst())) {
            current = current.or(() -> Optional.of(new TopicFill(spec, sink, admin, tables.getFirst(), position)));
            long start = System.nanoTime();
            current.orElseThrow().step(position, isProved);
            pace.workedOn(tables.getFirst(), start);
        }
        if (!sink.isFilling(tables.getFirst())) {
            tables.removeFirst();
            close();
        }
    }

    @Override
    public void close() {
        current.ifPresent(TopicFill::close);
        current = Optional.empty();
    }
}
