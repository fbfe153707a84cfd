package dev.shunt.sources.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A table as the messages of {@link HeartbeatQuery} have shown it since a snapshot. Each method takes the facts of a later message.
 *
 * @param columns every name that a column has had, as last seen
 */
public record LoggedTable(long oid, Coverage coverage, Map<String, LoggedColumn> columns) {
    private static final String DROPPED = "........pg.dropped.%d........";

    /**
     * @param type its number, and the versions of the labels that it holds
     * @param labels if it is an enum. That may gain some, as a row shows by itself if its new label was renamed at once
     */
    public record LoggedColumn(int number, List<String> type, List<String> labels) {
        boolean isStill(LoggedColumn was) {
            return number == was.number && (labels.isEmpty() ? type.equals(was.type) : type.containsAll(was.type));
        }
    }

    public static LoggedTable of(JsonNode facts) {
        return new LoggedTable(facts.path("oid").asLong(), Coverage.NONE, Map.of()).after(facts);
    }

    public LoggedTable after(JsonNode facts) {
        var all = new TreeMap<>(columns);
        all.putAll(columnsIn(facts));
        return new LoggedTable(oid, read(facts).coverage(), all);
    }

    /** Only a partitioned table has no file of its own. */
    public boolean hasPartitions() {
        return !coverage.files().containsKey(oid);
    }

    /** What may have changed its rows and sent nothing, even if the stream brings all the {@link #truncationsBefore}. */
    public Optional<String> gapBefore(JsonNode facts) {
        Coverage.Reading later = read(facts);
        Optional<String> gap = coverage.gapBefore(later);
        if (facts.isObject() && facts.path("oid").asLong() != oid) {
            return Optional.of("it was dropped or renamed, and another table took its name");
        } else if (gap.isPresent()) {
            return gap;
        } else if (!later.hasItsName()) {
            return Optional.of("other tables inherit from it, which none may");
        } else if (!coverage.hasSameFilesAs(later, later.writers().values())) {
            return Optional.of(
                    "it was rewritten, as by ALTER TABLE or VACUUM FULL, or by a TRUNCATE that looks the same");
        } else if (!coverage.hasSameStructureAs(later)) {
            return Optional.of("a partition was attached, detached or dropped, or is unlogged or foreign, or its key"
                    + " or all its columns were altered");
        }
        return Optional.empty();
    }

    /** The transactions that have truncated it or a partition. */
    public Set<Long> truncationsBefore(JsonNode facts) {
        return coverage.writersBefore(read(facts));
    }

    /** The columns whose values have changed in rows that were not sent. */
    public Set<String> columnsAlteredBefore(JsonNode facts) {
        Map<String, LoggedColumn> later = columnsIn(facts);
        var altered = new TreeSet<String>();
        columns.forEach((name, was) -> {
            LoggedColumn now = later.getOrDefault(name, was);
            if (!now.isStill(was) || later.containsKey(DROPPED.formatted(was.number))) {
                altered.add(name);
            }
        });
        List<String> added = later.keySet().stream()
                .filter(name -> !coverage.columns().containsValue(later.get(name).number))
                .toList();
        // One that has come and gone may have had the name of another that is new.
        boolean wasOneDropped = added.stream().anyMatch(name -> name.equals(DROPPED.formatted(later.get(name).number)));
        added.stream()
                .filter(name -> wasOneDropped || texts(facts.path("defaulted")).contains(name))
                .forEach(altered::add);
        return altered;
    }

    /** These names, and the others that their columns have had. */
    public Set<String> allNamesOf(Set<String> names) {
        List<Integer> numbers =
                names.stream().map(name -> columns.get(name).number).toList();
        var all = new TreeSet<>(columns.keySet());
        all.removeIf(name -> !numbers.contains(columns.get(name).number));
        return all;
    }

    /** False if a row with these fields was written while columns had each other's names. The {@code altered} may be any. */
    public boolean hasInOrder(List<String> fields, Set<String> altered) {
        int last = 0;
        for (String field : fields) {
            int number = columns.containsKey(field) && !altered.contains(field) ? columns.get(field).number : last + 1;
            if (number <= last) {
                return false;
            }
            last = number;
        }
        return true;
    }

    /** A column for which this row has a label that its enum lacks. */
    public Optional<String> mislabelled(JsonNode row, Set<String> altered) {
        for (Map.Entry<String, LoggedColumn> column : columns.entrySet()) {
            List<String> labels = column.getValue().labels;
            if (!labels.isEmpty()
                    && row.hasNonNull(column.getKey())
                    && !labels.contains(row.get(column.getKey()).asText())
                    && !altered.contains(column.getKey())) {
                return Optional.of(column.getKey());
            }
        }
        return Optional.empty();
    }

    private Coverage.Reading read(JsonNode facts) {
        return OriginCatalog.readingOf(
                rows(facts, "root"), rows(facts, "partitions"), rows(facts, "columns"), Optional.empty(), coverage);
    }

    private static Map<String, LoggedColumn> columnsIn(JsonNode facts) {
        var columns = new TreeMap<String, LoggedColumn>();
        for (String[] row : rows(facts, "columns")) {
            columns.put(
                    row[0],
                    new LoggedColumn(
                            Integer.parseInt(row[1]),
                            List.of(row[2].split("[:,]", -1)),
                            texts(facts.path("labels").path(row[0]))));
        }
        return columns;
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    /** As {@link Server#query} gives them. */
    private static List<String[]> rows(JsonNode facts, String query) {
        var rows = new ArrayList<String[]>();
        for (JsonNode row : facts.path(query)) {
            rows.add(row.valueStream()
                    .map(value -> value.isBoolean() ? value.asText().substring(0, 1) : value.asText(null))
                    .toArray(String[]::new));
        }
        return rows;
    }
}
