package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.dataflow.Catalog;
import dev.shunt.protocol.WritePart;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Keeps clients from writing to a table that a source holds equal to its origin. */
final class FollowedTables {
    private final LeaderTerm term;
    /** By a table's {@link WritePart#fingerprint}, what to tell one who writes to it. True of the two fields below. */
    private final Map<Long, String> refusals = new HashMap<>();

    private Map<String, String> sourceByTable = Map.of();
    private Map<String, Catalog.Writable> tables = Map.of();

    FollowedTables(LeaderTerm term) {
        this.term = term;
    }

    Optional<String> refusalOf(WritePart part) {
        return part.commitIf()
                .filter(conditions -> conditions.sourceOffset().isEmpty() && areAnyFollowed())
                .flatMap(conditions -> Arrays.stream(conditions.tables())
                        .filter(refusals::containsKey)
                        .mapToObj(refusals::get)
                        .findFirst());
    }

    private boolean areAnyFollowed() {
        Catalog catalog = term.state().journal().live().catalog();
        Map<String, String> followed = term.sources().followedTables(catalog);
        if (followed.isEmpty()) {
            return false;
        }
        Map<String, Catalog.Writable> live = catalog.tables();
        if (!followed.equals(sourceByTable) || !live.equals(tables)) {
            sourceByTable = followed;
            tables = live;
            refusals.clear();
            followed.forEach((name, source) -> Optional.ofNullable(live.get(name))
                    .ifPresent(table -> refusals.put(
                            WritePart.fingerprint(table),
                            ("table %1$s follows source %2$s, so write to its origin instead; to take the table over, remove"
                                            + " the source from shunt.toml, apply, and run shunt reset-source %2$s")
                                    .formatted(name, source))));
        }
        return true;
    }
}
