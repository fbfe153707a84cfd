package dev.shunt.query.operator;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.value.RowCursor;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** The simplest operators. */
public final class Cursors {
    private Cursors() {}

    private record Derived(Supplier<Object[]> rows, List<RowCursor> inputs) implements RowCursor {
        @Override
        public Object[] next() {
            return rows.get();
        }

        @Override
        public void close() {
            inputs.forEach(RowCursor::close);
        }
    }

    /** {@code rows} gives null at the end. Closing the result closes the inputs. */
    public static RowCursor of(Supplier<Object[]> rows, List<RowCursor> inputs) {
        return new Derived(rows, inputs);
    }

    public static RowCursor values(List<List<Expression>> rows) {
        Iterator<List<Expression>> rest = rows.iterator();
        return new Derived(
                () -> {
                    Interrupts.check();
                    return rest.hasNext() ? new RowFunction(rest.next()).apply(new Object[0]) : null;
                },
                List.of());
    }

    public static RowCursor filter(RowCursor input, Expression predicate) {
        var condition = new Condition(predicate);
        return new Derived(
                () -> {
                    Object[] row = input.next();
                    while (row != null && !condition.test(row)) {
                        row = input.next();
                    }
                    return row;
                },
                List.of(input));
    }

    public static RowCursor project(RowCursor input, List<Expression> columns) {
        var function = new RowFunction(columns);
        return new Derived(
                () -> {
                    Object[] row = input.next();
                    return row == null ? null : function.apply(row);
                },
                List.of(input));
    }

    /** Each row as many times as the count says, with the number of the copy. */
    public static RowCursor expand(RowCursor input, Expression count) {
        Evaluator copies = Evaluator.strict(count);
        return new RowCursor() {
            private Object[] row;
            private long wanted;
            private long given;

            @Override
            public Object[] next() {
                Interrupts.check();
                while (given >= wanted) {
                    row = input.next();
                    if (row == null) {
                        return null;
                    }
                    wanted = copies.evaluate(row) instanceof Long number ? number : 0;
                    given = 0;
                }
                return RowFunction.concatenate(row, new Object[] {++given});
            }

            @Override
            public void close() {
                input.close();
            }
        };
    }

    /** The rows from position {@code start} up to, but without, {@code end}. No later row is read. */
    public static RowCursor slice(RowCursor input, long start, long end) {
        return new RowCursor() {
            private long position;

            @Override
            public Object[] next() {
                while (start < end && position < end) {
                    Object[] row = input.next();
                    if (row == null || position++ >= start) {
                        return row;
                    }
                }
                return null;
            }

            @Override
            public void close() {
                input.close();
            }
        };
    }

    /** Holds all the rows, and gives the last first. */
    public static RowCursor reversed(RowCursor input, MemoryAllowance allowance) {
        return held(input, allowance.open("a scan in descending order"), ArrayDeque::pollLast);
    }

    /** Reads all the rows now, and holds them. */
    public static RowCursor held(RowCursor input, MemoryAllowance allowance) {
        return held(input, allowance.open("rows that the client has not taken"), ArrayDeque::pollFirst);
    }

    private static RowCursor held(
            RowCursor input, MemoryAllowance.Account memory, Function<ArrayDeque<Object[]>, Object[]> take) {
        var rows = new ArrayDeque<Object[]>();
        try (input) {
            for (Object[] row = input.next(); row != null; row = input.next()) {
                memory.hold(row);
                rows.add(row);
            }
        } catch (RuntimeException failure) {
            memory.releaseAll();
            throw failure;
        }
        return new RowCursor() {
            @Override
            public Object[] next() {
                return take.apply(rows);
            }

            @Override
            public void close() {
                memory.releaseAll();
            }
        };
    }
}
