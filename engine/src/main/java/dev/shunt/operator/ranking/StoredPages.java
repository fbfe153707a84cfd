package dev.shunt.operator.ranking;

import dev.shunt.trace.Trace;
import dev.shunt.value.Lists;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The trace of a store's pages at one moment. Any threads may read it. */
final class StoredPages {
    private static final String NAME = "pages";
    private static final int LEAST_PAGES_REMEMBERED = 8;

    private record Wanted(ByteBuffer partition, List<StackedCall> calls) {}

    private final Trace trace;
    private final List<String> folds;

    /** Many pieces of one scan may need the same, and each would otherwise read the whole partition for it. */
    private final Map<Wanted, Trace> completed = new ConcurrentHashMap<>();

    /** @param folds as in {@link StackedWindows#folds}. They are stored in the trace's name */
    StoredPages(Trace trace, List<String> folds) {
        this.trace = trace;
        this.folds = folds;
    }

    static boolean isName(String part) {
        return part.startsWith(NAME);
    }

    static StoredPages in(Map<String, Trace> state, Trace otherwise) {
        for (Map.Entry<String, Trace> part : state.entrySet()) {
            if (isName(part.getKey())) {
                return new StoredPages(
                        part.getValue(),
                        Stream.of(part.getKey().split(" ")).skip(1).toList());
            }
        }
        return new StoredPages(otherwise, List.of());
    }

    String name() {
        return String.join(" ", Lists.concatenate(List.of(NAME), folds));
    }

    Trace trace() {
        return trace;
    }

    List<String> folds() {
        return folds;
    }

    /** The pages that a read has to make for a partition. Only those of very large ones are remembered, as all others are cheap. */
    Trace completed(byte[] partition, List<StackedCall> calls, Supplier<Trace> make) {
        var wanted = new Wanted(ByteBuffer.wrap(partition), calls);
        Trace made = completed.computeIfAbsent(wanted, _ -> make.get());
        if (made.storedRows() < LEAST_PAGES_REMEMBERED) {
            completed.remove(wanted);
        }
        return made;
    }
}
