package dev.shunt.query.operator;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.RowCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;

/**
 * Every kind of join. There are no statistics, so it reads both inputs in step until one ends, hashes that one, and
 * streams the other past it. With no equality to hash by, all rows share one bucket.
 */
public final class HashJoin implements RowCursor {
    /** With fewer left rows than this, the right input is asked for their keys alone. */
    private static final int FEW_ROWS = 32;

    /** An input, and the rows that were read from it before it was known which input is hashed. */
    private final class Input {
        final Queue<Object[]> readAhead = new ArrayDeque<>();
        final Object[] nulls;
        RowCursor cursor;
        boolean ended;

        Input(RowCursor cursor, int width) {
            this.cursor = cursor;
            this.nulls = new Object[width];
        }

        void readUpTo(int count) {
            while (!ended && readAhead.size() < count) {
                Object[] row = pull();
                if (row != null) {
                    memory.hold(row);
                    readAhead.add(row);
                }
            }
        }

        Object[] next() {
            return readAhead.isEmpty() ? pull() : readAhead.remove();
        }

        private Object[] pull() {
            Object[] row = ended ? null : cursor.next();
            if (row == null && !ended) {
                ended = true;
                cursor.close();
            }
            return row;
        }
    }

    private static final class Hashed {
        final Object[] row;
        boolean matched;

        Hashed(Object[] row) {
            this.row = row;
        }
    }

    private final JoinKind kind;
    private final JoinKeys keys;
    /** Whether the left row alone decides a match. The right input, which may fail, is then not read until one passes. */
    private final boolean onDemand;

    private final Input left;
    private final Input right;
    private final Function<Expression, RowCursor> filteredRight;
    private final MemoryAllowance.Account memory;
    /** The rows that can match nothing are under the key null. */
    private final Map<List<Object>, List<Hashed>> table = new HashMap<>();

    private boolean started;
    private boolean hashesLeft;
    private Object[] streamed;
    private boolean streamedMatched;
    private Iterator<Hashed> candidates = Collections.emptyIterator();
    private Iterator<Hashed> leftovers;

    /** {@code filteredRight} gives the right rows that pass a predicate, as a cursor to use in place of {@code right}. */
    public HashJoin(
            Relation.Join join,
            RowCursor left,
            RowCursor right,
            Function<Expression, RowCursor> filteredRight,
            MemoryAllowance allowance) {
        this.kind = join.kind();
        this.keys = new JoinKeys(join);
        this.onDemand = kind == JoinKind.LEFT
                && Expressions.columns(join.condition()).length()
                        <= join.left().types().size()
                && !Facts.canFail(join.condition());
        this.left = new Input(left, join.left().types().size());
        this.right = new Input(right, join.right().types().size());
        this.filteredRight = filteredRight;
        this.memory = allowance.open("a join");
    }

    @Override
    public Object[] next() {
        if (!started && onDemand) {
            Object[] row = left.next();
            Object[] unmatched = row == null ? null : RowFunction.concatenate(row, right.nulls);
            if (row == null || !keys.matches(unmatched)) {
                return unmatched;
            }
            left.readAhead.add(row);
        }
        if (!started) {
            started = true;
            hashSmallerInput();
        }
        while (leftovers == null) {
            Interrupts.check();
            Object[] result = candidates.hasNext() ? tryMatch(candidates.next()) : advanceStream();
            if (result != null) {
                return result;
            }
        }
        while (leftovers.hasNext()) {
            Hashed hashed = leftovers.next();
            Object[] result = alone(hashed.row, hashesLeft, hashed.matched);
            if (result != null) {
                return result;
            }
        }
        return null;
    }

    @Override
    public void close() {
        left.cursor.close();
        right.cursor.close();
        memory.releaseAll();
    }

    private void hashSmallerInput() {
        left.readUpTo(FEW_ROWS);
        if (left.ended && kind != JoinKind.FULL) {
            right.cursor = left.readAhead.isEmpty()
                    ? Cursors.values(List.of())
                    : filteredRight.apply(keys.rightRowsMatching(List.copyOf(left.readAhead)));
        }
        while (!left.ended && !right.ended) {
            right.readUpTo(left.readAhead.size() + 1);
            left.readUpTo(right.readAhead.size() + 1);
        }
        hashesLeft = !right.ended;
        Input hashed = hashesLeft ? left : right;
        for (Object[] row = hashed.next(); row != null; row = hashed.next()) {
            table.computeIfAbsent(keys.keyOf(row, hashesLeft), this::newBucket).add(new Hashed(row));
        }
    }

    private List<Hashed> newBucket(List<Object> key) {
        memory.hold(key == null ? new Object[0] : key.toArray());
        return new ArrayList<>(1);
    }

    private Object[] tryMatch(Hashed candidate) {
        if (!kind.keepsRightColumns() && hashesLeft && candidate.matched) {
            return null;
        }
        Object[] pair = hashesLeft
                ? RowFunction.concatenate(candidate.row, streamed)
                : RowFunction.concatenate(streamed, candidate.row);
        if (!keys.matches(pair)) {
            return null;
        }
        candidate.matched = true;
        streamedMatched = true;
        if (!kind.keepsRightColumns() && !hashesLeft) {
            candidates = Collections.emptyIterator();
        }
        return kind.keepsRightColumns() ? pair : null;
    }

    /** Finishes the streamed row that has met all its candidates, or else starts on the next. */
    private Object[] advanceStream() {
        if (streamed != null) {
            Object[] finished = streamed;
            streamed = null;
            return alone(finished, !hashesLeft, streamedMatched);
        }
        streamed = (hashesLeft ? right : left).next();
        streamedMatched = false;
        if (streamed == null) {
            leftovers = table.values().stream().flatMap(List::stream).iterator();
        } else if (!table.isEmpty()) {
            List<Object> key = keys.keyOf(streamed, !hashesLeft);
            candidates = (key == null ? List.<Hashed>of() : table.getOrDefault(key, List.of())).iterator();
        }
        return null;
    }

    /** What a row adds to the result apart from its pairs, or null. */
    private Object[] alone(Object[] row, boolean onLeft, boolean matched) {
        if (!onLeft) {
            return kind == JoinKind.FULL && !matched ? RowFunction.concatenate(left.nulls, row) : null;
        }
        return switch (kind) {
            case INNER -> null;
            case LEFT, FULL -> matched ? null : RowFunction.concatenate(row, right.nulls);
            case SEMI -> matched ? row : null;
            case ANTI -> matched ? null : row;
        };
    }
}
