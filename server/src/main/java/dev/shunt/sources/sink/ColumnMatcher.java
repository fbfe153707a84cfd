package dev.shunt.sources.sink;

import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds a table's columns among the fields of its origin: by the names that the declaration maps them to, or else by their own, and
 * without regard to case where that leaves no choice. A column that is not local must have a field, or it would be NULL in silence.
 */
public final class ColumnMatcher {
    /** Which field each column comes from. */
    public static final class Match {
        private final List<String> among;
        private final String[] fields;
        private final List<Integer> lacking;

        private Match(List<String> among, String[] fields, List<Integer> lacking) {
            this.among = among;
            this.fields = fields;
            this.lacking = lacking;
        }

        /** Null if the column is local or {@link #lacking}. */
        public String field(int column) {
            return fields[column];
        }

        public List<String> fields(List<Integer> columns) {
            return columns.stream().map(this::field).toList();
        }

        public boolean uses(String field) {
            return Arrays.asList(fields).contains(field);
        }

        /** The columns that are not local, and have no field. */
        public List<Integer> lacking() {
            return lacking;
        }

        /** All the fields that were offered. */
        public List<String> among() {
            return among;
        }
    }

    private final String table;
    private final List<String> columns;
    /** For each column, the names that it may have at the origin. A local one has none. */
    private final List<List<String>> wanted;

    /** Most records have the fields of the one before. */
    private Optional<Match> last = Optional.empty();

    /** For a table whose columns all have their own names at the origin. */
    ColumnMatcher(String table, List<String> columns) {
        this(table, columns, Map.of(), List.of());
    }

    /** It stops the source if the declaration makes a column of the key local. */
    public static ColumnMatcher of(SourceSpec spec, TableDefinition table) {
        List<String> columns = table.columns().stream()
                .map(TableDefinition.ColumnDefinition::name)
                .toList();
        for (int column : table.primaryKey()) {
            if (spec.localColumnsOf(table.name()).contains(columns.get(column))) {
                throw Halt.stopped("column %s of %s is part of its key, so it cannot be local"
                        .formatted(columns.get(column), table.name()));
            }
        }
        return new ColumnMatcher(spec, table.name(), columns);
    }

    public ColumnMatcher(SourceSpec spec, String table, List<String> columns) {
        this(table, columns, spec.mappedColumnsOf(table), spec.localColumnsOf(table));
    }

    private ColumnMatcher(String table, List<String> columns, Map<String, List<String>> mapped, List<String> local) {
        this.table = table;
        this.columns = columns;
        wanted = columns.stream()
                .map(column -> local.contains(column) || TableDefinition.isRowId(column)
                        ? List.<String>of()
                        : mapped.getOrDefault(column, List.of(column)))
                .toList();
    }

    public boolean isLocal(int column) {
        return wanted.get(column).isEmpty();
    }

    /** The names that it may have at the origin. */
    List<String> namesOf(String column) {
        return namesOf(columns.indexOf(column));
    }

    List<String> namesOf(int column) {
        return wanted.get(column);
    }

    /** For fields that need not be all of a row's, such as a key's. It stops the source only if they leave a choice. */
    public Match find(List<String> fields) {
        if (last.isEmpty() || !last.get().among.equals(fields)) {
            last = Optional.of(match(List.copyOf(fields)));
        }
        return last.get();
    }

    /** Whether the column would come from this field, if the origin had no other. */
    public boolean feeds(String field, int column) {
        return match(List.of(field)).field(column) != null;
    }

    /** For all the fields that the origin has. {@code origin} names it in a message, such as "topic orders". */
    public Match require(List<String> fields, String origin) {
        Match match = find(fields);
        if (!match.lacking.isEmpty()) {
            throw lacks(match.lacking.getFirst(), origin);
        }
        return match;
    }

    public Halt lacks(int column, String origin) {
        return Halt.stopped(("%1$s has no %2$s for column %3$s of %4$s; if it has another name there, declare"
                        + " columns.%4$s.%3$s = [\"NAME\", \"%5$s\"], or else local-columns.%4$s = [\"%3$s\"], or drop it here")
                .formatted(
                        origin,
                        String.join(" or ", wanted.get(column)),
                        columns.get(column),
                        table,
                        wanted.get(column).getFirst()));
    }

    private Match match(List<String> fields) {
        Set<String> exact = wanted.stream().flatMap(List::stream).collect(Collectors.toSet());
        var found = new String[columns.size()];
        var lacking = new ArrayList<Integer>();
        for (int column :
                IntStream.range(0, found.length).filter(at -> !isLocal(at)).toArray()) {
            List<String> names = wanted.get(column);
            List<String> candidates = fields.stream().filter(names::contains).toList();
            if (candidates.isEmpty()) {
                candidates = fields.stream()
                        .filter(field ->
                                !exact.contains(field) && names.stream().anyMatch(field::equalsIgnoreCase))
                        .toList();
            }
            if (candidates.isEmpty()) {
                lacking.add(column);
            } else {
                found[column] = onlyOne(candidates, column, found);
            }
        }
        return new Match(fields, found, List.copyOf(lacking));
    }

    private String onlyOne(List<String> candidates, int column, String[] found) {
        int rival = Arrays.asList(found).indexOf(candidates.getFirst());
        if (candidates.size() > 1) {
            throw Halt.stopped("column %1$s of %2$s could come from %3$s; declare one as columns.%2$s.%1$s"
                    .formatted(columns.get(column), table, String.join(" or ", candidates)));
        } else if (rival >= 0) {
            throw Halt.stopped(
                    "columns %s and %s of %s would both come from %s; map one to another name, or make it local"
                            .formatted(columns.get(rival), columns.get(column), table, candidates.getFirst()));
        }
        return candidates.getFirst();
    }
}
