package dev.shunt.sources.sink;

import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The columns of a table in which rows may hold what the origin never had, though the table's definition no longer shows it.
 *
 * @param rounded those in which a value was rounded or trimmed, each with the {@link Exactness#resolution} that it had then
 * @param defaulted is no longer read
 * @param assumedScales by a column's name at the origin, the scale at which decimals were read that came without theirs
 */
public record InexactColumns(
        Map<String, Integer> rounded, Set<String> defaulted, Optional<Map<String, Integer>> assumedScales) {
    static final InexactColumns NONE = new InexactColumns(Map.of(), Set.of(), Optional.empty());

    InexactColumns withoutAssumedScales() {
        return new InexactColumns(rounded, defaulted, Optional.empty());
    }
}
