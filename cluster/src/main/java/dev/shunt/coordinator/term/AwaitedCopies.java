package dev.shunt.coordinator.term;

import dev.shunt.admin.FirstCopy;
import dev.shunt.admin.SourceHost;
import dev.shunt.change.Blocker;
import dev.shunt.dataflow.StoreId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;

/** The copies that each queued migration waited for when it was last planned. A new coordinator plans them all again. */
public final class AwaitedCopies {
    /**
     * A source's table that some views come to read.
     *
     * @param hasLiveReaders whether one of those views is live, and so has an answer to lose
     */
    public record Copy(String source, String table, StoreId store, boolean hasLiveReaders) {
        /** Empty if the migration can be decided: the copy is done, has failed, or is out of reach and only new views need it. */
        public Optional<Blocker> blockerAt(FirstCopy state) {
            return switch (state) {
                case FirstCopy.Done _, FirstCopy.Stopped _ -> Optional.empty();
                case FirstCopy.Running _ ->
                    Optional.of(Blocker.copyBy(source, "views come to read %s, which it is copying".formatted(table)));
                case FirstCopy.Unreachable(String why) ->
                    Optional.of(Blocker.copyBy(
                                    source,
                                    "views come to read %s, which it keeps trying to copy: %s".formatted(table, why)))
                            .filter(_ -> hasLiveReaders);
            };
        }
    }

    private final Map<Long, List<Copy>> byMigration = new HashMap<>();

    public void note(long migration, List<Copy> copies) {
        byMigration.put(migration, copies);
    }

    public void retain(LongPredicate isQueued) {
        byMigration.keySet().removeIf(migration -> !isQueued.test(migration));
    }

    /** Empty once one of them has failed, as the others then no longer matter. */
    List<Blocker> blockersOf(long migration, SourceHost sources) {
        List<Copy> copies = byMigration.getOrDefault(migration, List.of());
        return copies.stream()
                        .anyMatch(copy -> copy.hasLiveReaders
                                && sources.firstCopyOf(copy.source, copy.store) instanceof FirstCopy.Stopped)
                ? List.of()
                : copies.stream()
                        .flatMap(copy -> copy.blockerAt(sources.firstCopyOf(copy.source, copy.store)).stream())
                        .toList();
    }
}
