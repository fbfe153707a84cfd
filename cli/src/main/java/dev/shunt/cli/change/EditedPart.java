package dev.shunt.cli.change;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.WrittenDefinition;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.value.SqlException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The files of two graphs that an offline plan needs, as planning ten thousand views from nothing takes far longer than the edit.
 *
 * <p>They are the tables, all that is edited or lies below an edit, and what those read. The other views keep their meaning, and could only
 * lend the edit their state. So the nearest of them are added, until there are {@link #ENOUGH_FILES}.
 *
 * @param leftOut how many views the other files define, which are the same in both graphs
 */
record EditedPart(List<SourceFile> old, List<SourceFile> desired, int leftOut) {
    private static final int ENOUGH_FILES = 500;

    static EditedPart of(List<SourceFile> old, List<SourceFile> desired) {
        var whole = new EditedPart(old, desired, 0);
        try {
            return old.size() <= ENOUGH_FILES ? whole : around(old, desired);
        } catch (SqlException _) {
            // Planning says which of the two has the syntax error.
            return whole;
        }
    }

    private static EditedPart around(List<SourceFile> old, List<SourceFile> desired) {
        var files = new Dependencies(old, desired);
        Set<SourceFile> needed = files.needed();
        return new EditedPart(
                old.stream().filter(needed::contains).toList(),
                desired.stream().filter(needed::contains).toList(),
                (int) old.stream()
                        .filter(file -> !needed.contains(file))
                        .flatMap(files::definitionsIn)
                        .count());
    }

    /** Which files read which, in either graph. */
    private static final class Dependencies {
        private final Map<SourceFile, List<WrittenDefinition>> definitions = new LinkedHashMap<>();
        private final Map<String, List<SourceFile>> defining = new HashMap<>();
        private final Map<String, List<SourceFile>> reading = new HashMap<>();
        private final Set<SourceFile> unedited;

        Dependencies(List<SourceFile> old, List<SourceFile> desired) {
            unedited = new HashSet<>(old);
            unedited.retainAll(new HashSet<>(desired));
            for (List<SourceFile> graph : List.of(old, desired)) {
                graph.forEach(file -> definitions.computeIfAbsent(file, _ -> WrittenDefinition.in(file, graph)));
            }
            definitions.forEach((file, all) -> all.forEach(definition -> {
                defining.computeIfAbsent(definition.name(), _ -> new ArrayList<>())
                        .add(file);
                definition
                        .inputs()
                        .forEach(input -> reading.computeIfAbsent(input, _ -> new ArrayList<>())
                                .add(file));
            }));
        }

        Set<SourceFile> needed() {
            // The time zone and grants on schemas bear on views that they do not name.
            List<SourceFile> general = definitions.keySet().stream()
                    .filter(file -> definitionsIn(file)
                            .anyMatch(definition -> definition.name().equals(Definition.TimeZone.NAME)
                                    || (definition.isGrant()
                                            && definition.inputs().isEmpty())))
                    .toList();
            if (!unedited.containsAll(general)) {
                return definitions.keySet();
            }
            Set<SourceFile> needed = withNeighbours(follow(
                    definitions.keySet().stream().filter(file -> !unedited.contains(file)),
                    this::readersOf,
                    new HashSet<>()));
            Stream<SourceFile> tables = definitions.keySet().stream()
                    .filter(file -> !definitionsIn(file).allMatch(WrittenDefinition::isView));
            var _ = follow(Stream.concat(general.stream(), tables), this::inputsOf, needed);
            return needed;
        }

        /** Two readers of a table of facts have more in common than two of a dimension that all views read. */
        private Set<SourceFile> withNeighbours(List<SourceFile> affected) {
            var near = new LinkedHashSet<SourceFile>();
            var readers = new PriorityQueue<List<SourceFile>>(Comparator.comparingInt(List::size));
            var due = new ArrayDeque<SourceFile>();
            follow(affected.stream(), this::inputsOf, near)
                    .forEach(file -> readers.add(readersOf(file).toList()));
            while (near.size() < ENOUGH_FILES && !(due.isEmpty() && readers.isEmpty())) {
                if (due.isEmpty()) {
                    due.addAll(readers.remove());
                } else {
                    follow(Stream.of(due.remove()), this::inputsOf, near)
                            .forEach(file -> readers.add(readersOf(file).toList()));
                }
            }
            return near;
        }

        /** Adds all that can be reached from {@code start} to {@code found}, and gives those that it lacked. */
        private static List<SourceFile> follow(
                Stream<SourceFile> start, Function<SourceFile, Stream<SourceFile>> next, Set<SourceFile> found) {
            var added = new ArrayList<SourceFile>();
            start.filter(found::add).forEach(added::add);
            for (int index = 0; index < added.size(); index++) {
                next.apply(added.get(index)).filter(found::add).forEach(added::add);
            }
            return added;
        }

        private Stream<SourceFile> readersOf(SourceFile file) {
            return definitionsIn(file).flatMap(each -> reading.getOrDefault(each.name(), List.of()).stream());
        }

        private Stream<SourceFile> inputsOf(SourceFile file) {
            return definitionsIn(file)
                    .flatMap(each -> each.inputs().stream())
                    .flatMap(input -> defining.getOrDefault(input, List.of()).stream());
        }

        Stream<WrittenDefinition> definitionsIn(SourceFile file) {
            return definitions.get(file).stream();
        }
    }
}
