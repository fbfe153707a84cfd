package dev.shunt.expiry;

import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.database.ShardWork;
import dev.shunt.database.Snapshot;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.operator.Sorter;
import dev.shunt.query.scan.ScanOrder;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Type;
import dev.shunt.value.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Reads a table's oldest rows from where they lie by their time, so that finding them costs what they are many, and not what the table is.
 *
 * <p>Each shard gives its first few. So no row is left before the least of all that were given, and the next read starts there, and not
 * among the rows that were deleted long ago and that no merge has dropped yet.
 */
final class DueRows {
    private final TableDefinition table;
    private final Expiry expiry;
    private final String source;

    /** The table's columns that are read. The first are those by which the rows lie. */
    private final List<Integer> columns;

    private final int orderWidth;

    /** Values of the first columns. No row lies before them. */
    private List<Object> start = List.of();

    /**
     * @param count how many were taken
     * @param least the first in the order of all that were offered, by its first columns
     * @param areAll whether no other row is before the position
     */
    record Found(int count, Optional<List<Object>> least, boolean areAll) {}

    DueRows(TableDefinition table) {
        this.table = table;
        expiry = table.expiry().orElseThrow();
        source = Expiry.indexOf(table).orElse(table.name());
        List<Integer> order = expiry.orderIn(table);
        orderWidth = order.size();
        columns = Stream.of(
                        order.stream(),
                        table.primaryKey().stream(),
                        expiry.usedColumns().stream().boxed())
                .flatMap(some -> some)
                .distinct()
                .toList();
    }

    /** False while the index is being built again. */
    boolean canBeReadIn(Snapshot snapshot) {
        return source.equals(table.name())
                || snapshot.currentIndexesOf(table.name()).contains(source);
    }

    /**
     * Offers about so many rows before the position, in the table's columns, of which only its key and those that expiry uses are filled in.
     *
     * @param spare how many more to offer, in the place of those that will not be taken
     * @param taker says whether it has taken the row
     */
    Found read(Snapshot snapshot, long before, int most, int spare, Predicate<Object[]> taker) {
        int ofAShard = Math.ceilDiv(most + spare, snapshot.shardCount());
        int count = 0;
        Object[] least = null;
        int offered = 0;
        try (RowCursor rows = firstOfEachShard(snapshot, before, ofAShard)) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                least = least == null || compare(row, least) < 0 ? row.clone() : least;
                var whole = new Object[table.columns().size()];
                for (int column = 0; column < row.length; column++) {
                    whole[columns.get(column)] = row[column];
                }
                if (Expiry.positionOf(whole[expiry.column()]) >= before) {
                    throw new IllegalStateException("A row that is not due was about to expire from " + table.name());
                }
                offered++;
                // There may be more shards than rows are wanted.
                count += (count < most || (ofAShard > 1 && spare == 0)) && taker.test(whole) ? 1 : 0;
            }
        }
        return new Found(
                count,
                Optional.ofNullable(least).map(row -> List.of(Arrays.copyOf(row, orderWidth))),
                count == offered && count < ofAShard);
    }

    /** Says that what was taken before that position has been deleted. */
    void pass(Found found, long before) {
        if (found.areAll) {
            start = List.of(timeAt(before).value());
        } else {
            start = found.least.orElseThrow();
        }
    }

    /** For when rows may have been written that are older than some which have expired. */
    void startOver() {
        start = List.of();
    }

    private RowCursor firstOfEachShard(Snapshot snapshot, long before, int count) {
        List<Field> fields = snapshot.catalog().relations().get(source).fields();
        List<Expression> wanted = columns.stream()
                .map(table.fields()::get)
                .<Expression>map(field -> new Expression.Column(fields.indexOf(field), field.type()))
                .toList();
        List<Type> types = wanted.stream().map(Expression::type).toList();
        List<Expression> own = Expressions.identity(types);
        List<SortKey> order = own.subList(0, orderWidth).stream()
                .map(column -> new SortKey(column, false, false))
                .toList();
        ShardRead read = ShardRead.of(source, snapshot)
                .project(wanted)
                .filter(Expressions.and(
                        List.of(Calls.of(Function.LESS, own.getFirst(), timeAt(before)), fromStart(own, 0))));
        ScanOrder.Served served = read.serving(order).orElse(new ScanOrder.Served(ShardWork.Order.ANY, 0));
        var first = new Relation.Sort(new Relation.Scan(source, types), order, 0, OptionalLong.of(count));
        return read.reducedBy(
                new ShardWork(first, served.direction(), served.keys()),
                all -> new Sorter(all, order, count, MemoryAllowance.OF_PROCESS));
    }

    /** {@code (a, b) >= (1, 2)}, in the form from which a scan takes its range. */
    private Expression fromStart(List<Expression> own, int column) {
        if (column == start.size()) {
            return Expression.TRUE;
        }
        Expression value = own.get(column);
        var bound = new Expression.Constant(start.get(column), column == 0 ? timeType() : value.type());
        if (column == start.size() - 1) {
            return Calls.of(Function.GREATER_OR_EQUAL, value, bound);
        }
        return Expressions.or(List.of(
                Calls.of(Function.GREATER, value, bound),
                Expressions.and(List.of(Calls.of(Function.EQUAL, value, bound), fromStart(own, column + 1)))));
    }

    private Expression.Constant timeAt(long position) {
        return new Expression.Constant(Expiry.valueAt(position, timeType()), timeType());
    }

    /** Without the column's decimals, to which a cutoff is not rounded. */
    private Type timeType() {
        return Type.of(table.columns().get(expiry.column()).type().kind());
    }

    private int compare(Object[] one, Object[] other) {
        return Arrays.compare(one, 0, orderWidth, other, 0, orderWidth, Values::compare);
    }
}
