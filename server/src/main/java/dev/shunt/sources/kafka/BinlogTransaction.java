package dev.shunt.sources.kafka;

import dev.shunt.sources.compare.Binlog;
import dev.shunt.sources.compare.BinlogPlace;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What one transaction in MySQL's binary log does to a source's tables, which go by their topics. */
final class BinlogTransaction {
    private static final Pattern GTID = Pattern.compile("[\\p{XDigit}-]{36}:[\\w:]+|(?<=GTID )\\d+-\\d+-\\d+");
    private static final Pattern TABLE = Pattern.compile("table_id: (\\d+)(?: \\((.*)\\))?.*", Pattern.DOTALL);
    private static final Pattern STATEMENT = Pattern.compile("(?:use [`\"]?(.*?)[`\"]?; )?(.*)", Pattern.DOTALL);
    private static final String COMPRESSED = "_compressed";
    private static final String WAS_COMPRESSED = "a change was logged under log_bin_compress";
    private static final String PREPARE = "XA PREPARE ";

    final BinlogPlace start;
    /** Those for which it has rows that Debezium reads. */
    final Set<String> written = new TreeSet<>();
    /** Those that it changes in a way that Debezium passes over, each with a description. */
    final Map<String, String> unreadable = new TreeMap<>();

    /** Those that it may have changed otherwise than its rows say, each with the reason. */
    final Map<String, String> doubted = new TreeMap<>();

    private final String prefix;
    private final Collection<String> topics;
    private final Map<String, String> topicsById = new HashMap<>();
    private BinlogPlace last;
    private Optional<String> gtid = Optional.empty();
    private Optional<String> preparedAs = Optional.empty();
    private boolean hasItsBeginning;
    private boolean isUncounted;
    private boolean redefinesATable;

    BinlogTransaction(BinlogPlace start, String prefix, Collection<String> topics) {
        this.start = start;
        this.prefix = prefix;
        this.topics = topics;
        last = start;
    }

    static boolean beginsWith(Binlog.Event event) {
        return Set.of("Gtid", "Anonymous_Gtid", "Gtid_tagged_log_event").contains(event.type());
    }

    void add(Binlog.Event event) {
        last = event.place();
        String info = event.info();
        isUncounted |= info.startsWith("XA ");
        if (beginsWith(event)) {
            hasItsBeginning = true;
            gtid = GTID.matcher(info).results().map(MatchResult::group).findFirst();
        } else if (event.type().equals("XA_prepare") && info.startsWith(PREPARE)) {
            preparedAs = Optional.of(info.substring(PREPARE.length()));
        } else if (event.type().matches("Query(_compressed)?|Execute_load_query")) {
            addStatement(info, event.type().contains(COMPRESSED));
        } else if (TABLE.matcher(info) instanceof Matcher table && table.matches()) {
            addRows(event.type(), table);
        }
    }

    private void addRows(String type, Matcher table) {
        String topic = topicsById.getOrDefault(table.group(1), "");
        if (type.equals("Table_map")) {
            topicsById.put(table.group(1), Ends.topicOf(prefix, table.group(2)));
        } else if (topics.contains(topic) && type.equals("Update_rows_partial")) {
            unreadable.put(topic, "an update was logged under binlog_row_value_options = PARTIAL_JSON");
        } else if (topics.contains(topic) && type.contains(COMPRESSED)) {
            unreadable.put(topic, WAS_COMPRESSED);
        } else if (topics.contains(topic)) {
            written.add(topic);
        }
    }

    private void addStatement(String info, boolean isCompressed) {
        if (info.equals("BEGIN") || !(STATEMENT.matcher(info) instanceof Matcher parts && parts.matches())) {
            return;
        }
        var statement = new MySqlDdl(parts.group(2));
        String current = Optional.ofNullable(parts.group(1)).orElse("");
        for (String topic : topics) {
            String name = topic.substring(prefix.length() + 1);
            boolean redefines = statement.redefines(name, current);
            boolean truncates = statement.truncates(name, current);
            redefinesATable |= redefines;
            if (isCompressed && (redefines || truncates)) {
                unreadable.put(topic, WAS_COMPRESSED);
            } else if (truncates) {
                written.add(topic);
                isUncounted = true;
            }
        }
        if (statement.rollsBack()) {
            written.forEach(topic -> doubted.put(topic, "rows were logged and then rolled back"));
        } else if (statement.mayWrite()) {
            // A trigger, a view or a function can lead it to any table.
            topics.forEach(topic ->
                    doubted.put(topic, "a write was logged as a statement, under another binlog_format than ROW"));
        }
    }

    boolean concernsTheSource() {
        return !written.isEmpty() || !unreadable.isEmpty() || !doubted.isEmpty() || redefinesATable;
    }

    boolean endsBefore(BinlogPlace place) {
        return last.isBefore(place);
    }

    /** False if it was read from its middle. */
    boolean hasItsBeginning() {
        return hasItsBeginning;
    }

    /** Empty without GTIDs, or if it was read from its middle. */
    Optional<String> gtid() {
        return gtid;
    }

    /** Its XID, if it ends in {@code XA PREPARE}. A later transaction then commits it or rolls it back. */
    Optional<String> preparedAs() {
        return preparedAs;
    }

    /** Whether no end of Debezium's counts its changes: it is an XA transaction or a truncation. */
    boolean isUncounted() {
        return isUncounted;
    }

    boolean redefinesATable() {
        return redefinesATable;
    }
}
