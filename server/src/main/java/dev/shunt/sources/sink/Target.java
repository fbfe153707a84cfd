package dev.shunt.sources.sink;

import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.expression.Expression;
import dev.shunt.session.write.RowEncoder;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A table that a source writes. Rows are in the order of its columns. What does not fit is {@link Unreadable}. */
public final class Target {
    private final Catalog.Writable table;
    /** The same, unless a migration is adding columns to it. */
    private final Catalog.Writable live;

    private final ColumnMatcher matcher;
    private final RowEncoder encoder;
    private final Object[] defaults;
    /** See {@link InexactColumns#rounded}. */
    private final Map<String, Integer> rounded = new TreeMap<>();
    /** See {@link InexactColumns#assumedScales}. */
    private final Map<String, Integer> assumedScales = new TreeMap<>();

    private TableFacts facts = TableFacts.NONE;
    /** The columns that have each of the traits in {@link #facts}. */
    private final Map<TableFacts.Trait, BitSet> traits = new EnumMap<>(TableFacts.Trait.class);

    public Target(Catalog.Writable table) {
        this(table, table, new ColumnMatcher(table.definition().name(), namesOf(table)), InexactColumns.NONE);
    }

    public Target(Catalog.Writable table, SourceSpec spec) {
        this(table, table, spec, InexactColumns.NONE);
    }

    /** It forgets the columns that were {@link #widenedSince}, as the reader brings their values again. */
    Target(Catalog.Writable table, Catalog.Writable live, SourceSpec spec, InexactColumns before) {
        this(table, live, ColumnMatcher.of(spec, table.definition()), before);
    }

    private Target(Catalog.Writable table, Catalog.Writable live, ColumnMatcher matcher, InexactColumns before) {
        this.live = live;
        this.table = table;
        this.matcher = matcher;
        encoder = new RowEncoder(table);
        defaults =
                columns().stream().map(column -> column.defaultValue().value()).toArray();
        before.assumedScales().ifPresent(assumedScales::putAll);
        for (ColumnDefinition column : columns()) {
            before.roundingOf(column, matcher.namesOf(column.name()))
                    .ifPresent(resolution -> rounded.put(column.name(), resolution));
        }
        widenedSince(before).forEach(rounded::remove);
    }

    public String name() {
        return table.definition().name();
    }

    /** It outlasts changes to the columns. A table that is dropped and created again has another, and starts afresh. */
    public int id() {
        return table.store().id().number();
    }

    /** Files what was kept by {@link #id} in another cluster under the ids here. Tables that are not here are left out. */
    public static <T> Map<Integer, T> renumber(Map<Integer, T> byFormerId, Map<Integer, Integer> ids) {
        return byFormerId.entrySet().stream()
                .filter(entry -> ids.containsKey(entry.getKey()))
                .collect(Collectors.toMap(entry -> ids.get(entry.getKey()), Map.Entry::getValue));
    }

    public TableDefinition definition() {
        return table.definition();
    }

    public List<ColumnDefinition> columns() {
        return table.definition().columns();
    }

    public List<String> columnNames() {
        return namesOf(table);
    }

    private static List<String> namesOf(Catalog.Writable table) {
        return table.definition().columns().stream().map(ColumnDefinition::name).toList();
    }

    public ColumnMatcher matcher() {
        return matcher;
    }

    /** For all rows that are read from now on. */
    public void learn(TableFacts ofTheOrigin) {
        facts = ofTheOrigin;
        traits.clear();
    }

    public TableFacts facts() {
        return facts;
    }

    /** Whether the origin's column for this one is known to have it. */
    public boolean has(int column, TableFacts.Trait trait) {
        if (!traits.containsKey(trait)) {
            var having = new BitSet();
            IntStream.range(0, defaults.length)
                    .filter(each -> facts.has(matcher, each, trait))
                    .forEach(having::set);
            traits.put(trait, having);
        }
        return traits.get(trait).get(column);
    }

    /** By the slot that each began in, what the declaration calls the columns at the origin. Local ones are left out. */
    Map<Integer, String> originNames() {
        return originNames(table, matcher);
    }

    Map<Integer, String> originNamesInSight() {
        return originNames(live, matcher);
    }

    /** Those that a migration is adding, and that no reader sees yet. */
    public List<Integer> hiddenColumns() {
        return IntStream.range(
                        live.definition().declaredWidth(), table.definition().declaredWidth())
                .boxed()
                .toList();
    }

    public List<String> hiddenNames() {
        return namesAt(hiddenColumns());
    }

    public List<String> namesAt(List<Integer> columns) {
        return columns.stream().map(columnNames()::get).toList();
    }

    /**
     * A change may be passed over only for what readers see of it. If it is unreadable just for hidden columns, this ends the run, and
     * the next goes on without those.
     */
    public void requireRejectable(String place, Unreadable why) {
        if (!why.columns().isEmpty() && hiddenNames().containsAll(why.columns())) {
            throw why.stopAt(place);
        }
    }

    public List<Integer> hiddenSlots() {
        return hiddenColumns().stream().map(table.slots()::get).toList();
    }

    static Map<Integer, String> originNames(Catalog.Writable table, ColumnMatcher matcher) {
        var names = new TreeMap<Integer, String>();
        table.namesByFirstSlot()
                .forEach((slot, column) ->
                        matcher.namesOf(column).stream().findFirst().ifPresent(name -> names.put(slot, name)));
        return names;
    }

    public List<Integer> keyColumns() {
        return table.definition().primaryKey();
    }

    public List<String> keyNames() {
        return namesAt(keyColumns());
    }

    /** Whether it declares no key, and so has a hidden one as its last column. */
    public boolean hasRowId() {
        return table.definition().hasRowId();
    }

    /** Whether its rows are added to totals as they expire. */
    public boolean hasTotals() {
        return definition()
                .expiry()
                .filter(expiry -> !expiry.rollups().isEmpty())
                .isPresent();
    }

    /** A row of the columns' defaults, to be filled in. */
    public Object[] newRow() {
        return defaults.clone();
    }

    public String describeKeyOf(Object[] row) {
        return keyColumns().stream()
                .map(column -> ValueText.format(row[column]))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    /** A copy of the row with only its key filled in. */
    public Object[] onlyKeyOf(Object[] row) {
        var key = new Object[row.length];
        keyColumns().forEach(column -> key[column] = row[column]);
        return key;
    }

    /** From PostgreSQL's text, or null. */
    public Object parse(int column, String text) {
        return parse(column, text, columns().get(column).type());
    }

    /** The type is the column's, or that of its elements. A key is never rounded, as two rows could then become one. */
    public Object parse(int column, String text, Type type) {
        boolean hasParts = type.kind().isArray() || type.kind() == Type.Kind.JSONB || type.kind() == Type.Kind.JSON;
        if (!hasParts || text == null || !LargeTrees.isOne(text)) {
            return valueOf(column, text, type);
        } else if (!LargeTrees.hasRoomFor(text)) {
            throw new Unreadable(columns().get(column), LargeTrees.tooMany());
        }
        // A value that has been decoded stays in its bytes.
        return LargeTrees.inTurn(() -> RowCodec.decode(RowCodec.encode(new Object[] {valueOf(column, text, type)}))[0]);
    }

    private Object valueOf(int column, String text, Type type) {
        ColumnDefinition definition = columns().get(column);
        Object value;
        try {
            value = ValueText.parseIntoUtc(text, type);
        } catch (SqlException e) {
            throw new Unreadable(definition, e.getMessage());
        }
        if (value == null) {
            return null;
        } else if (keyColumns().contains(column)) {
            if (Exactness.isLossy(text, value, type) || isOtherSpelling(column, text, value, type)) {
                throw inexactKey(definition, text, value);
            }
        } else if (Exactness.resolution(type) < rounded.getOrDefault(definition.name(), Integer.MAX_VALUE)
                && Exactness.isRounded(text, value, type)) {
            rounded.put(definition.name(), Exactness.resolution(type));
        }
        return value;
    }

    /** In a key that is text at the origin, each way to write a value is another key. So only one of them may stand for it here. */
    private boolean isOtherSpelling(int column, String text, Object value, Type type) {
        boolean isPadded = has(column, TableFacts.Trait.PADDED_TEXT);
        return (isPadded || has(column, TableFacts.Trait.TEXT))
                && !Exactness.isUsualSpelling(text, value, type)
                && !(isPadded && Exactness.isUsualPaddedSpelling(text, value, type));
    }

    /** For a decimal that comes without its scale. If the column's has changed, nothing says whether or when the origin's has. */
    public int assumeScale(int column, int scale) {
        for (String there : matcher.namesOf(column)) {
            int before = assumedScales.computeIfAbsent(there, _ -> scale);
            if (before != scale) {
                throw Halt.stopped(
                        ("the decimals for column %s of %s come without their scale, which was taken to be %d and"
                                        + " is now %d here; change it back, or have them sent with schemas, or run shunt"
                                        + " reset-source if all the topic's records have the new scale")
                                .formatted(columns().get(column).name(), name(), before, scale));
            }
        }
        return scale;
    }

    /** For rows of which it is not known. */
    public void assumeRounded() {
        for (ColumnDefinition column : columns()) {
            if (Exactness.canLoseDigits(column.type())) {
                rounded.put(column.name(), Exactness.resolution(column.type()));
            }
        }
    }

    InexactColumns inexactColumns() {
        return inexactColumnsWith(rounded);
    }

    /** The same while the old rows still hold what the columns that were {@link #widenedSince} had rounded. */
    InexactColumns inexactColumnsSince(InexactColumns before) {
        var all = new TreeMap<>(rounded);
        for (ColumnDefinition column : columns()) {
            before.roundingOf(column, matcher.namesOf(column.name()))
                    .ifPresent(resolution -> all.merge(column.name(), resolution, Math::min));
        }
        return inexactColumnsWith(all);
    }

    private InexactColumns inexactColumnsWith(Map<String, Integer> resolutions) {
        var originNames = new TreeMap<String, String>();
        resolutions
                .keySet()
                .forEach(column ->
                        matcher.namesOf(column).stream().findFirst().ifPresent(name -> originNames.put(column, name)));
        return new InexactColumns(
                new TreeMap<>(resolutions),
                Set.of(),
                Optional.<Map<String, Integer>>of(new TreeMap<>(assumedScales)).filter(scales -> !scales.isEmpty()),
                Optional.of(originNames));
    }

    /** The columns that would now keep more of the values that they had rounded. */
    List<String> widenedSince(InexactColumns before) {
        return before.widenedIn(definition(), matcher);
    }

    private static Unreadable inexactKey(ColumnDefinition column, String text, Object value) {
        return new Unreadable(
                column,
                ("the key \"%s\" would become \"%s\", which may be another row's;"
                                + " the table's key needs a type that keeps it as it is")
                        .formatted(text, ValueText.format(value)));
    }

    public RowChange upsert(Object[] row) {
        try {
            return checked(encoder.upsert(row));
        } catch (SqlException | Unreadable e) {
            var why = new Unreadable(e.getMessage());
            throw !hiddenColumns().isEmpty() && fitsInSight(row) ? why.blaming(hiddenNames()) : why;
        }
    }

    private boolean fitsInSight(Object[] row) {
        List<Integer> hidden = hiddenColumns();
        try {
            var _ = new Target(live)
                    .upsert(IntStream.range(0, row.length)
                            .filter(column -> !hidden.contains(column))
                            .mapToObj(column -> row[column])
                            .toArray());
            return true;
        } catch (Unreadable _) {
            return false;
        }
    }

    /** Looks only at the row's key. */
    public RowChange delete(Object[] row) {
        for (int column : keyColumns()) {
            if (row[column] == null) {
                throw new Unreadable(columns().get(column), "it is part of the key, and has no value");
            }
        }
        return checked(encoder.delete(row));
    }

    Catalog.Writable table() {
        return table;
    }

    boolean isOf(Catalog.Writable nowLive, Catalog.Writable nowWritten) {
        return live.equals(nowLive) && table.equals(nowWritten);
    }

    /** For a row that is only to be looked at. It may lack any value. */
    RowChange unchecked(Object[] row) {
        var slots = new Object[table.store().missingValues().size()];
        for (int column = 0; column < row.length; column++) {
            slots[table.slots().get(column)] = row[column];
        }
        return new RowChange(table.store().id(), delete(row).key(), RowCodec.encode(slots));
    }

    /** For a row that the table has. */
    RowChange encode(Object[] row) {
        return encoder.restored(row);
    }

    Object[] rowOf(RowChange upsert) {
        Object[] slots = RowCodec.decode(upsert.row());
        return table.slots().stream().map(slot -> slots[slot]).toArray();
    }

    RowCursor scanAll(Snapshot snapshot) {
        return scan(snapshot, List.of());
    }

    RowCursor scanKeyOf(Snapshot snapshot, Object[] row) {
        return scan(snapshot, encoder.keyValues(row));
    }

    private RowCursor scan(Snapshot snapshot, List<Object> key) {
        if (!live.equals(snapshot.catalog().tables().get(name()))) {
            throw Halt.superseded();
        }
        Flow flow = snapshot.catalog().relations().get(name()).flows().getFirst();
        if (hiddenColumns().isEmpty()) {
            return snapshot.scan(flow, key);
        }
        var columns = new ArrayList<>(flow.columns());
        for (int column : hiddenColumns()) {
            columns.add(
                    column,
                    new Expression.Column(
                            table.slots().get(column), columns().get(column).type()));
        }
        return snapshot.scanAs(table.store(), new Flow(flow.source(), flow.filter(), columns, flow.copies()), key);
    }

    private static RowChange checked(RowChange change) {
        if (change.key().length + change.row().length > Write.MAX_ROW_BYTES) {
            throw new Unreadable("a row may take at most " + Write.MAX_ROW_BYTES + " bytes");
        }
        return change;
    }
}
