package dev.shunt.sources.sink;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The tables whose rows are from an earlier release, under which clients could write to them. Such a row may be the only copy, and
 * nothing tells it from one that the release got wrong. So none is replaced by reading its table again until a person says so.
 *
 * @param tables by {@link Target#id}
 * @param objection which rows would be. The source is then stopped, and a reset gives them up
 */
public record Inheritance(Set<Integer> tables, Optional<String> objection) {
    static Optional<Inheritance> of(Collection<Integer> tables) {
        return Optional.of(new Inheritance(Set.copyOf(tables), Optional.empty()))
                .filter(_ -> !tables.isEmpty());
    }

    Inheritance renumber(Map<Integer, Integer> ids) {
        return new Inheritance(
                tables.stream().filter(ids::containsKey).map(ids::get).collect(Collectors.toSet()), objection);
    }
}
