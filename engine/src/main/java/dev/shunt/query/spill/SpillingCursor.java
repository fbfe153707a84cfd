package dev.shunt.query.spill;

import dev.shunt.expression.Calls;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.Interrupts;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Type;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs an operator over the rows that it may hold, and then over each part of the others, which may be split again. */
final class SpillingCursor implements RowCursor {
    private final Spill spill;
    private final KeyedOperator keyed;
    private final List<RowCursor> inputs;
    private final int depth;
    private final List<Evaluator> hashes;
    private final List<Partitions> setAside = new ArrayList<>();
    private long rowsRead;
    private RowCursor result;

    SpillingCursor(Spill spill, KeyedOperator keyed, List<RowCursor> inputs, int depth) {
        this.spill = spill;
        this.keyed = keyed;
        this.inputs = inputs;
        this.depth = depth;
        hashes = keyed.keys().stream().map(this::hashOf).toList();
    }

    @Override
    public Object[] next() {
        if (result == null) {
            RowCursor first = switch (keyed.holds()) {
                case KEYS -> overFirstKeys();
                case ROWS -> overAllOrNone();
            };
            result = new ChainedCursor<Supplier<RowCursor>>(List.of(() -> first, this::overParts), Supplier::get);
        }
        return result.next();
    }

    @Override
    public void close() {
        if (result != null) {
            result.close();
        }
        inputs.forEach(RowCursor::close);
        setAside.forEach(Partitions::close);
    }

    /** All the rows of the first keys to come go straight through, so a few large groups never touch the disk. */
    private RowCursor overFirstKeys() {
        var admitted = new LongOpenHashSet();
        return keyed.operator().apply(eachInput(input -> Cursors.of(() -> nextAdmitted(input, admitted), List.of())));
    }

    private Object[] nextAdmitted(int input, LongSet admitted) {
        for (Object[] row = read(input); row != null; row = read(input)) {
            long hash = (Long) hashes.get(input).evaluate(row);
            if (admitted.size() < spill.heldRows()) {
                admitted.add(hash);
            }
            if (admitted.contains(hash)) {
                return row;
            }
            partitions(input).add(hash, row);
        }
        return null;
    }

    /** The inputs are read in step. If none ends in time, all rows go to the disk. */
    private RowCursor overAllOrNone() {
        List<Queue<Object[]>> ahead = eachInput(_ -> new ArrayDeque<>());
        while (ahead.getLast().size() <= spill.heldRows()) {
            for (int input = 0; input < inputs.size(); input++) {
                Object[] row = read(input);
                if (row == null) {
                    int ended = input;
                    return keyed.operator().apply(eachInput(each -> resumed(ahead.get(each), each, each == ended)));
                }
                ahead.get(input).add(row);
            }
        }
        for (int input = 0; input < inputs.size(); input++) {
            RowCursor rows = resumed(ahead.get(input), input, false);
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                partitions(input).add((Long) hashes.get(input).evaluate(row), row);
            }
            inputs.get(input).close();
        }
        return Cursors.values(List.of());
    }

    private RowCursor resumed(Queue<Object[]> ahead, int input, boolean ended) {
        return Cursors.of(() -> ahead.isEmpty() && !ended ? read(input) : ahead.poll(), List.of());
    }

    private RowCursor overParts() {
        return new ChainedCursor<>(
                IntStream.range(0, setAside.isEmpty() ? 0 : Partitions.COUNT)
                        .boxed()
                        .toList(),
                this::overPart);
    }

    /** A part with nearly all the rows has one key, and cannot be split. The operator may then run out of memory. */
    private RowCursor overPart(int part) {
        long rows =
                setAside.stream().mapToLong(partitions -> partitions.rows(part)).sum();
        if (rows == 0) {
            return Cursors.values(List.of());
        }
        List<RowCursor> parts = eachInput(input -> setAside.get(input).read(part));
        return keyed.holds() == KeyedOperator.Holds.ROWS && rows >= rowsRead - rowsRead / Partitions.COUNT
                ? keyed.operator().apply(parts)
                : new SpillingCursor(spill, keyed, parts, depth + 1);
    }

    private Object[] read(int input) {
        Interrupts.check();
        Object[] row = inputs.get(input).next();
        rowsRead += row == null ? 0 : 1;
        return row;
    }

    private Partitions partitions(int input) {
        if (setAside.isEmpty()) {
            setAside.addAll(eachInput(_ -> new Partitions(spill.space())));
        }
        return setAside.get(input);
    }

    /** Each level hashes differently, or a part would not split. */
    private Evaluator hashOf(List<Expression> key) {
        var arguments = new ArrayList<>(key);
        arguments.add(new Expression.Constant((long) depth, Type.BIGINT));
        return Evaluator.lenient(Calls.of(Function.HASH, arguments));
    }

    private <T> List<T> eachInput(IntFunction<T> value) {
        return IntStream.range(0, inputs.size()).mapToObj(value).toList();
    }
}
