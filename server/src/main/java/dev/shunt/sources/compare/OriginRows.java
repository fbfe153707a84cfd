package dev.shunt.sources.compare;

import dev.shunt.database.Write;
import dev.shunt.sources.compare.OriginServer.Column;
import dev.shunt.sources.sink.ColumnMatcher;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Reads one table at the origin, and puts its rows and those here into one form. */
final class OriginRows {
    /** The digest of a row that would be rejected. */
    static final ByteBuffer UNREADABLE = ByteBuffer.allocate(1);

    private static final int KEYS_IN_A_QUERY = 50;
    private static final OriginServer.Condition ALL = new OriginServer.Condition("true", List.of());

    private final OriginServer server;
    private final Target target;
    private final ColumnMatcher.Match match;
    private final String name;
    /** See {@link ComparedColumns#followed}. */
    private final List<Integer> followed;

    private final Map<Integer, Form> forms = new HashMap<>();

    private final Map<Integer, String> objections = new HashMap<>();

    private final List<String> quotedKey = new ArrayList<>();
    private final List<String> keyParameters = new ArrayList<>();
    private final String select;
    /** The key of the last row that a range has given, as the server prints it. */
    private List<String> last = List.of();

    /** @param columns those of which there is no refusal */
    OriginRows(OriginServer server, Target target, ComparedColumns columns) {
        this.server = server;
        this.target = target;
        match = columns.match();
        name = String.join(".", columns.tableThere());
        followed = columns.followed();
        var texts = new ArrayList<String>();
        for (int column : followed) {
            String text =
                    add(column, columns.there(column), columns.formOf(column).orElseThrow());
            // A row with a longer value is rejected, and the value might not fit the heap.
            texts.add("left(" + text + ", " + Write.MAX_ROW_BYTES + ")");
        }
        select = "SELECT %s FROM %s t"
                .formatted(
                        texts.isEmpty() ? "1" : String.join(", ", texts),
                        columns.tableThere().stream().map(server::quote).collect(Collectors.joining(".")));
    }

    /** Gives the expression for its text. */
    private String add(int column, Column there, Form form) {
        String quoted = "t." + server.quote(there.name());
        forms.put(column, form);
        server.objectionTo(there).ifPresent(why -> objections.put(column, " (which " + why + ")"));
        if (target.keyColumns().contains(column)) {
            quotedKey.add(form.lookup().orElseThrow().order().formatted(quoted));
            keyParameters.add(form.lookup().orElseThrow().parameter());
        }
        return form.text().formatted(quoted);
    }

    /** Its name, with a likely cause if its values differ. */
    String describe(int column) {
        return target.columnNames().get(column) + objections.getOrDefault(column, "");
    }

    private Type.Kind kindOf(int column) {
        return target.columns().get(column).type().kind();
    }

    void requireAllColumns() {
        var _ = target.matcher().require(match.among(), name + " at the origin");
    }

    void requirePrivilege() throws SQLException {
        try {
            var _ = server.query(select + " LIMIT 0");
        } catch (SQLException e) {
            if (!OriginServer.isOfConcurrentDdl(e)) {
                throw e;
            }
        }
    }

    /** In one query, for a table without a key. */
    void forEachDigest(Sight sight, Consumer<ByteBuffer> taker) throws SQLException {
        server.query(sight, select, List.of(), texts -> {
            var values = new Object[target.columns().size()];
            taker.accept(parseInto(values, texts).isEmpty() ? digestOf(values) : UNREADABLE);
        });
    }

    /** Where the ranges have got. */
    List<String> place() {
        return last;
    }

    /** The ranges begin again if that is no {@link #place} in this table. */
    void goOnAfter(List<String> place) {
        last = place.size() == quotedKey.size() ? place : List.of();
    }

    /** Gives up to so many more rows, in the order of the origin's key. False once there are no more. */
    boolean nextRange(int rows, Consumer<Row> taker) throws SQLException {
        OriginServer.Condition from = last.isEmpty() ? ALL : server.after(quotedKey, keyParameters, last);
        var count = new AtomicInteger();
        server.query(
                select + " WHERE " + from.sql() + " ORDER BY " + String.join(", ", quotedKey) + " LIMIT " + rows,
                from.parameters(),
                texts -> {
                    count.incrementAndGet();
                    last = Arrays.asList(Arrays.copyOf(texts, quotedKey.size()));
                    parse(texts, this::rowOf).ifPresent(taker);
                });
        return count.get() == rows;
    }

    /** The queries that prove a difference, in their order. */
    List<Sight> sights() {
        return server.sendsBeforeCommitting() ? List.of(Sight.UNCOMMITTED, Sight.COMMITTED) : List.of(Sight.COMMITTED);
    }

    /** By their keys, the rows that have the keys of these. There may be others too, as a collation may take 'a' for 'A'. */
    Map<ByteBuffer, Row> find(List<Row> like, Sight sight) throws SQLException {
        var found = new HashMap<ByteBuffer, Row>();
        for (List<Row> some :
                like.stream().gather(Gatherers.windowFixed(KEYS_IN_A_QUERY)).toList()) {
            OriginServer.Condition keys =
                    hasKeyOf(some.stream().map(Row::keyRow).toList());
            server.query(
                    sight,
                    select + " WHERE " + keys.sql(),
                    keys.parameters(),
                    texts -> parse(texts, this::detailedRowOf).ifPresent(row -> found.putIfAbsent(row.key(), row)));
        }
        return found;
    }

    private OriginServer.Condition hasKeyOf(List<List<Object>> keyRows) {
        String hasKey = IntStream.range(0, quotedKey.size())
                .mapToObj(at -> quotedKey.get(at) + " = " + keyParameters.get(at))
                .collect(Collectors.joining(" AND "));
        return new OriginServer.Condition(
                String.join(" OR ", Collections.nCopies(keyRows.size(), hasKey)),
                keyRows.stream()
                        .flatMap(
                                row -> followed.stream().limit(quotedKey.size()).map(column -> textOf(row, column)))
                        .toList());
    }

    /** The padding of a CHAR is not the origin's. */
    private String textOf(List<Object> keyRow, int keyColumn) {
        String text = ValueText.format(keyRow.get(keyColumn));
        return kindOf(keyColumn) == Type.Kind.CHAR ? text.replaceFirst(" +$", "") : text;
    }

    Row rowOf(Object[] values) {
        return rowOf(values, digestOf(values), Optional.empty());
    }

    Row detailedRowOf(Object[] values) {
        Row row = rowOf(values);
        return new Row(
                row.key(),
                row.keyRow(),
                row.digest(),
                Optional.empty(),
                followed.stream()
                        .collect(Collectors.toMap(column -> column, column -> digestOf(values, List.of(column)))));
    }

    ByteBuffer digestOf(Object[] values) {
        return digestOf(values, followed);
    }

    private ByteBuffer digestOf(Object[] values, List<Integer> columns) {
        byte[] encoded = RowCodec.encode(columns.stream()
                .map(column -> forms.get(column).likeness().usualForm(values[column]))
                .toArray());
        return ByteBuffer.allocate(Long.BYTES)
                .putLong(0, UUID.nameUUIDFromBytes(encoded).getLeastSignificantBits());
    }

    private Row rowOf(Object[] values, ByteBuffer digest, Optional<String> whyUnreadable) {
        return new Row(
                ByteBuffer.wrap(target.delete(values).key()),
                Arrays.asList(target.onlyKeyOf(values)),
                digest,
                whyUnreadable,
                Map.of());
    }

    /** Empty if its key is unreadable, as no row here has that. */
    private Optional<Row> parse(String[] texts, Function<Object[], Row> ifReadable) {
        var values = new Object[target.columns().size()];
        Optional<String> whyUnreadable = parseInto(values, texts);
        try {
            return Optional.of(
                    whyUnreadable.isEmpty() ? ifReadable.apply(values) : rowOf(values, UNREADABLE, whyUnreadable));
        } catch (Unreadable _) {
            return Optional.empty();
        }
    }

    /** Says why it could not go on, if it could not. */
    private Optional<String> parseInto(Object[] values, String[] texts) {
        try {
            for (int at = 0; at < followed.size(); at++) {
                int column = followed.get(at);
                if (kindOf(column).isArray() && texts[at] != null && texts[at].startsWith("[")) {
                    throw new Unreadable(target.columns().get(column), "the array does not begin at 1");
                } else if (texts[at] == null && target.columns().get(column).notNull()) {
                    throw new Unreadable(target.columns().get(column), "it may not be NULL");
                }
                values[column] = texts[at] == null
                        ? null
                        : target.parse(column, forms.get(column).asSent().apply(texts[at]));
            }
            return Optional.of("the row is too large")
                    .filter(_ -> RowCodec.encode(values).length > Write.MAX_ROW_BYTES);
        } catch (Unreadable why) {
            return Optional.of(why.getMessage());
        }
    }
}
