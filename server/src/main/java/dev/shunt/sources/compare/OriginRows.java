package dev.shunt.sources.compare;

import dev.shunt.database.Write;
import dev.shunt.sources.compare.OriginServer.Column;
import dev.shunt.sources.compare.OriginServer.Form;
import dev.shunt.sources.sink.ColumnMatcher;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads one table at the origin, and puts its rows and those here into one form. */
final class OriginRows {
    private static final ByteBuffer UNREADABLE = ByteBuffer.allocate(1);
    private static final int LONGEST_PLACE = 1_000;

    private final OriginServer server;
    private final Target target;
    private final ColumnMatcher.Match match;
    private final String name;
    /** The target's columns that the origin has, beginning with the key's in the order of its index there. */
    private final List<Integer> followed;
    /** Of the others, only whether they are NULL is compared. */
    private final Map<Integer, Form> forms = new HashMap<>();

    private final Map<Integer, String> objections = new HashMap<>();

    private final List<String> quotedKey = new ArrayList<>();
    private final List<String> keyParameters = new ArrayList<>();
    private final String select;
    /** The key of the last row that a range has given, as the server prints it. */
    private List<String> last = List.of();

    /** @param columns all that the table has there */
    OriginRows(OriginServer server, Target target, List<Column> columns, boolean sendsBase64) {
        this.server = server;
        this.target = target;
        List<String> names = columns.stream().map(Column::name).toList();
        match = target.matcher().find(names);
        name = columns.getFirst().schema() + "." + columns.getFirst().table();
        followed = Stream.concat(
                        target.keyColumns().stream()
                                .filter(column -> match.field(column) != null)
                                .sorted(Comparator.comparingInt(
                                        column -> columns.get(names.indexOf(match.field(column)))
                                                .keyRank())),
                        IntStream.range(0, target.columns().size()).boxed())
                .distinct()
                .filter(column -> match.field(column) != null)
                .toList();
        var texts = new ArrayList<String>();
        for (int column : followed) {
            String text = add(column, columns.get(names.indexOf(match.field(column))), sendsBase64);
            // A row with a longer value is rejected, and the value might not fit the heap.
            texts.add("left(" + text + ", " + (forms.containsKey(column) ? Write.MAX_ROW_BYTES : 1) + ")");
        }
        select = "SELECT %s FROM %s.%s t"
                .formatted(
                        String.join(", ", texts),
                        server.quote(columns.getFirst().schema()),
                        server.quote(columns.getFirst().table()));
    }

    /** Gives the expression for its text. */
    private String add(int column, Column there, boolean sendsBase64) {
        String quoted = "t." + server.quote(there.name());
        Optional<Form> form = server.formOf(there.type(), kindOf(column).family(), sendsBase64);
        form.ifPresent(known -> forms.put(column, known));
        server.objectionTo(there).ifPresent(why -> {
            if (form.isEmpty()) {
                throw Halt.stopped("column %s of %s at the origin %s".formatted(there.name(), there.table(), why));
            }
            objections.put(column, " (which " + why + ")");
        });
        form.flatMap(Form::parameter)
                .filter(_ -> target.keyColumns().contains(column))
                .ifPresent(parameter -> {
                    quotedKey.add(quoted);
                    keyParameters.add(parameter);
                });
        return form.map(known -> known.text().formatted(quoted)).orElseGet(() -> server.anyTextOf(quoted));
    }

    /** Its name, with a likely cause if its values differ. */
    String describe(int column) {
        return target.columnNames().get(column) + objections.getOrDefault(column, "");
    }

    private Type.Kind kindOf(int column) {
        return target.columns().get(column).type().kind();
    }

    /** MySQL also hides those that the user may not read. */
    List<String> lackingColumns() {
        return target.namesAt(match.lacking());
    }

    void requireAllColumns() {
        var _ = target.matcher().require(match.among(), name + " at the origin");
    }

    void requirePrivilege() throws SQLException {
        try {
            if (isComparable()) {
                var _ = server.query(select + " LIMIT 0");
            }
        } catch (SQLException e) {
            if (!OriginServer.isOfConcurrentDdl(e)) {
                throw e;
            }
        }
    }

    /** False if the type of its key is not known to find a row there. */
    boolean isComparable() {
        return target.hasRowId()
                ? !forms.isEmpty()
                : quotedKey.size() == target.keyColumns().size();
    }

    /** Such as {@code orders (shape, doc)}, or just {@code orders} for the whole table. */
    Optional<String> describeUncompared() {
        List<Integer> others =
                followed.stream().filter(column -> !forms.containsKey(column)).toList();
        return isComparable()
                ? Optional.of("%s (%s)".formatted(target.name(), String.join(", ", target.namesAt(others))))
                        .filter(_ -> !others.isEmpty())
                : Optional.of(target.name());
    }

    /** In one query, for a table without a key. The parameter is as for {@link #find}. */
    void forEachDigest(boolean seesAllThatIsLogged, Consumer<ByteBuffer> taker) throws SQLException {
        server.query(select + (seesAllThatIsLogged ? server.seeingAllThatIsLogged() : ""), List.of(), texts -> {
            var values = new Object[target.columns().size()];
            taker.accept(parseInto(values, texts).isEmpty() ? digestOf(values) : UNREADABLE);
        });
    }

    /** Where the ranges have got. Empty if that is too long to be written with every commit. */
    List<String> place() {
        return last.stream().mapToInt(String::length).sum() <= LONGEST_PLACE ? last : List.of();
    }

    /** False if that is no {@link #place} in this table. */
    boolean goOnAfter(List<String> place) {
        last = place.size() == quotedKey.size() ? place : List.of();
        return !last.isEmpty();
    }

    /** Gives up to so many more rows, in the order of the origin's key. False once there are no more. */
    boolean nextRange(int rows, Consumer<Row> taker) throws SQLException {
        OriginServer.Condition from = last.isEmpty()
                ? new OriginServer.Condition("true", List.of())
                : server.after(quotedKey, keyParameters, last);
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

    /** @param seesAllThatIsLogged whether to wait for a transaction that has been logged, but not yet committed */
    Optional<Row> find(Row like, boolean seesAllThatIsLogged) throws SQLException {
        var found = new ArrayList<Row>();
        server.query(
                select
                        + IntStream.range(0, quotedKey.size())
                                .mapToObj(at -> quotedKey.get(at) + " = " + keyParameters.get(at))
                                .collect(Collectors.joining(" AND ", " WHERE ", ""))
                        + (seesAllThatIsLogged ? server.seeingAllThatIsLogged() : ""),
                followed.stream()
                        .limit(quotedKey.size())
                        .map(column -> ValueText.format(like.keyRow().get(column)))
                        .toList(),
                texts -> parse(texts, this::detailedRowOf).ifPresent(found::add));
        // A collation may take 'a' for 'A'.
        return found.stream().filter(row -> row.key().equals(like.key())).findFirst();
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
                .map(column -> forms.containsKey(column)
                        ? forms.get(column).likeness().usualForm(values[column])
                        : values[column] == null)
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
            for (int at = 0; at < texts.length; at++) {
                int column = followed.get(at);
                if (kindOf(column).isArray() && texts[at] != null && texts[at].startsWith("[")) {
                    throw new Unreadable(target.columns().get(column), "the array does not begin at 1");
                }
                values[column] = forms.containsKey(column) ? target.parse(column, texts[at]) : texts[at];
            }
            return Optional.empty();
        } catch (Unreadable why) {
            return Optional.of(why.getMessage());
        }
    }
}
