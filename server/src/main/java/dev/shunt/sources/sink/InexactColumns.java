package dev.shunt.sources.sink;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The columns of a table in which rows may hold what the origin never had, though the table's definition no longer shows it.
 *
 * @param rounded those in which a value was rounded or trimmed, each with the {@link Exactness#resolution} that it had then, or the least
 *     that it has rounded at. One that is {@link #withUnproven} counts as having kept nothing
 * @param defaulted is no longer read
 * @param assumedScales by a column's name at the origin, the scale at which decimals were read that came without theirs
 * @param originNames for each of the {@code rounded}, its name at the origin, by which it is found after a renaming here
 */
public record InexactColumns(
        Map<String, Integer> rounded,
        Set<String> defaulted,
        Optional<Map<String, Integer>> assumedScales,
        @Since(5) Optional<Map<String, String>> originNames) {
    static final InexactColumns NONE = new InexactColumns(Map.of(), Set.of(), Optional.empty(), Optional.of(Map.of()));

    InexactColumns withoutAssumedScales() {
        return new InexactColumns(rounded, defaulted, Optional.empty(), originNames);
    }

    /** After an edit that is none of the {@link ProvenEdits}. The column is read again under any type. */
    InexactColumns withUnproven(String column, String atOrigin) {
        var resolutions = new TreeMap<>(rounded);
        resolutions.put(column, Integer.MIN_VALUE);
        return new InexactColumns(resolutions, defaulted, assumedScales, originNames.map(known -> {
            var names = new TreeMap<>(known);
            names.put(column, atOrigin);
            return names;
        }));
    }

    boolean hasUnproven() {
        return rounded.containsValue(Integer.MIN_VALUE);
    }

    /** The columns that would now keep more of the origin's values than they have. */
    List<String> widenedIn(TableDefinition table, ColumnMatcher matcher) {
        return table.columns().stream()
                .filter(column -> roundingOf(column, matcher.namesOf(column.name()))
                        .filter(resolution -> resolution < Exactness.resolution(column.type()))
                        .isPresent())
                .map(ColumnDefinition::name)
                .toList();
    }

    /** The resolution at which this column has rounded, if it has. {@code there} are the names that it may have at the origin. */
    Optional<Integer> roundingOf(ColumnDefinition column, List<String> there) {
        Optional<Integer> noted = rounded.keySet().stream()
                .filter(name -> name.equals(column.name())
                        || there.contains(originNames.orElse(Map.of()).getOrDefault(name, name)))
                .map(rounded::get)
                .min(Integer::compare);
        // A record without the origin's names has forgotten what a column rounded before it was renamed.
        boolean mayBeForgotten = originNames.isEmpty()
                && !there.equals(List.of(column.name()))
                && Exactness.canLoseDigits(column.type());
        return noted.or(() -> Optional.of(Exactness.resolution(column.type())).filter(_ -> mayBeForgotten))
                .filter(_ -> !there.isEmpty());
    }
}
