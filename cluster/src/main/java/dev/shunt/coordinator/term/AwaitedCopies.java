package dev.shunt.coordinator.term;

import dev.shunt.admin.FirstCopy;
import dev.shunt.admin.SourceHost;
import dev.shunt.change.Blocker;
import dev.shunt.database.StaleTable;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;

/** The copies that each queued migration waited for when it was last planned. A new coordinator plans them all again. */
public final class AwaitedCopies {
    /**
     * A source's table that some views come to read, or from which another table is filled.
     *
     * @param hasLiveReaders whether one of those views is live, and so has an answer to lose
     * @param fills the table that is split from it or merged with it. That keeps what it gets, so this must also be current
     */
    public record Copy(String source, String table, StoreId store, boolean hasLiveReaders, Optional<String> fills) {
        public FirstCopy state(SourceHost sources, Catalog live) {
            FirstCopy first = sources.firstCopyOf(source, store);
            if (fills.isEmpty() || !(first instanceof FirstCopy.Done)) {
                return first;
            }
            return sources.staleTables(live).stream()
                    .filter(stale -> stale.store().equals(store))
                    .findFirst()
                    .map(stale -> stale.outlook() == StaleTable.Outlook.LASTING
                            ? new FirstCopy.Stopped(stale.reason())
                            : new FirstCopy.Running())
                    .map(FirstCopy.class::cast)
                    .orElse(first);
        }

        /** Empty if the migration can be decided: the copy is done, has failed, or is out of reach and only new views need it. */
        public Optional<Blocker> blockerAt(FirstCopy state) {
            return switch (state) {
                case FirstCopy.Done _, FirstCopy.Stopped _ -> Optional.empty();
                case FirstCopy.Running _, FirstCopy.Unreachable _
                when fills.isPresent() ->
                    Optional.of(Blocker.copyBy(
                            source,
                            "%s is filled from %s, which must first be whole and current"
                                    .formatted(fills.get(), table)));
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
    List<Blocker> blockersOf(long migration, SourceHost sources, Catalog live) {
        List<Copy> copies = byMigration.getOrDefault(migration, List.of());
        return copies.stream()
                        .anyMatch(copy -> copy.hasLiveReaders && copy.state(sources, live) instanceof FirstCopy.Stopped)
                ? List.of()
                : copies.stream()
                        .flatMap(copy -> copy.blockerAt(copy.state(sources, live)).stream())
                        .toList();
    }
}
