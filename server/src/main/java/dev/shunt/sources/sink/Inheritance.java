package dev.shunt.sources.sink;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Says that a source's rows are from an earlier release, under which clients could write to its tables. Such a row may be the only copy, and
 * nothing tells it from one that the release got wrong. So none is replaced by reading its table again until a person says so.
 *
 * @param settled by {@link Target#id}, the tables that have been read again since
 * @param objection which rows would be. The source is then stopped, and a reset gives them up
 */
public record Inheritance(Set<Integer> settled, Optional<String> objection) {
    static final Inheritance WHOLE = new Inheritance(Set.of(), Optional.empty());

    Inheritance renumber(Map<Integer, Integer> ids) {
        return new Inheritance(
                settled.stream().filter(ids::containsKey).map(ids::get).collect(Collectors.toSet()), objection);
    }
}
