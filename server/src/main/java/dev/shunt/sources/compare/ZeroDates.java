package dev.shunt.sources.compare;

import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Target;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Looks up one table's rows at MySQL before they land, if a date in their records may stand for one with a zero in it, such as
 * {@code 0000-00-00}. Debezium sends an ordinary value for that. It is for the reader's thread alone.
 */
public final class ZeroDates {
    private static final Set<String> TYPES = Set.of("date", "datetime", "timestamp", "year");
    private static final String IS_ZERO = "concat(t.%1$s) LIKE '0000%%' OR concat(t.%1$s) LIKE '%%-00%%'";
    private static final int KEYS_IN_A_QUERY = 500;

    /** What a record's value tells of the origin's. */
    public enum Sent {
        SURE,
        /** So common that a table without a key is not scanned for it. */
        NULL,
        STAND_IN
    }

    public interface Fields {
        Sent judge(String name);
    }

    private final OriginServer server;
    private final OriginTables.Connector connector;
    private final Target target;
    private final String topic;
    private final List<List<Object>> keys = new ArrayList<>();
    /** Empty if the origin no longer has such a table, at which the source is about to stop. */
    private Optional<ComparedColumns> columns = Optional.empty();

    private List<Integer> dates = List.of();
    private boolean needsAScan;

    public ZeroDates(Binlog log, OriginTables.Connector connector, Target target, String topic) {
        server = log.connection();
        this.connector = connector;
        this.target = target;
        this.topic = topic;
        try {
            readCatalog();
        } catch (SQLException e) {
            throw OriginServer.haltFor(connector.login(), e);
        }
    }

    /** For a row that is about to be written. */
    public void note(Object[] row, Fields record) {
        boolean isSuspect = false;
        for (int column : dates) {
            Sent sent = record.judge(columns.orElseThrow().there(column).name());
            isSuspect |= sent != Sent.SURE;
            needsAScan |= sent == Sent.STAND_IN
                    && (target.hasRowId() || target.keyColumns().contains(column));
        }
        if (isSuspect && !target.hasRowId()) {
            keys.add(Arrays.asList(target.onlyKeyOf(row)));
        }
    }

    public int uncheckedRows() {
        return keys.size();
    }

    /** Describes a row that has such a date, if one of those noted has. Otherwise it forgets them. */
    public Optional<String> check() {
        if (keys.isEmpty() && !needsAScan) {
            return Optional.empty();
        }
        Optional<String> found;
        try {
            found = findAfterAnyRename();
        } catch (SQLException e) {
            Halt halt = OriginServer.haltFor(connector.login(), e);
            throw OriginServer.isOfConcurrentDdl(e) ? Halt.retrying(halt.getMessage()) : halt;
        }
        if (found.isEmpty()) {
            forget();
        }
        return found;
    }

    public void forget() {
        keys.clear();
        needsAScan = false;
    }

    private Optional<String> findAfterAnyRename() throws SQLException {
        try {
            return find();
        } catch (SQLException e) {
            if (!OriginServer.isOfConcurrentDdl(e)) {
                throw e;
            }
            readCatalog();
            return find();
        }
    }

    private Optional<String> find() throws SQLException {
        if (dates.isEmpty()) {
            return Optional.empty();
        }
        ComparedColumns known = columns.orElseThrow();
        String hasOne = dates.stream()
                .map(known::there)
                .map(column -> IS_ZERO.formatted(server.quote(column.name())))
                .collect(Collectors.joining(" OR "));
        var rows = new OriginRows(server, target, known);
        List<List<List<Object>>> batches = needsAScan
                ? List.of(List.of())
                : keys.stream().gather(Gatherers.windowFixed(KEYS_IN_A_QUERY)).toList();
        for (List<List<Object>> some : batches) {
            Optional<List<String>> found = rows.keyOfAny(hasOne, some);
            if (found.isPresent()) {
                return found.map(key -> ("%s of %s has other values at the origin: a date with a zero, such as"
                                + " 0000-00-00, for which Debezium sends another value; change that value there")
                        .formatted(key.isEmpty() ? "a row" : "row (" + String.join(", ", key) + ")", target.name()));
            }
        }
        return Optional.empty();
    }

    private void readCatalog() throws SQLException {
        columns = OriginTables.find(connector, topic, target.definition(), target.matcher(), server)
                .filter(found -> found.refusal().isEmpty());
        dates = columns.stream()
                .flatMap(found -> found.followed().stream()
                        .filter(column -> TYPES.contains(found.there(column).type())))
                .toList();
    }
}
