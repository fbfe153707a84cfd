package dev.shunt.query.scan;

import dev.shunt.algebra.IndexOrder;
import dev.shunt.algebra.SortKey;
import dev.shunt.batch.PositionRange;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Supervision;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds the range of a store outside which a filter passes no row. The filter is still applied, so the range may be too wide. */
record KeyRanges(List<Integer> columns, List<IndexOrder.Direction> directions) {
    /** The first byte of a value is between these, and that of a NULL is not. */
    private static final byte[] AFTER_NULLS_FIRST = {1};

    private static final byte[] NULLS_LAST = {-1};

    private static final Pattern END_OF_FIXED_PREFIX = Pattern.compile("[%_\\\\].*", Pattern.DOTALL);

    /** No end is after every end. */
    private static final Comparator<byte[]> ORDER = Comparator.nullsLast(Arrays::compareUnsigned);

    /** Without the {@code end}, which may be null. */
    private record Span(byte[] start, byte[] end) {
        static Span within(byte[] prefix) {
            return new Span(prefix, PositionRange.within(prefix).upperBound().orElse(null));
        }

        Span and(Span other) {
            return new Span(
                    BinaryOperator.maxBy(ORDER).apply(start, other.start),
                    BinaryOperator.minBy(ORDER).apply(end, other.end));
        }

        /** With all that lies between the two. */
        Span or(Span other) {
            return new Span(
                    BinaryOperator.minBy(ORDER).apply(start, other.start),
                    BinaryOperator.maxBy(ORDER).apply(end, other.end));
        }
    }

    /** A key column, compared with a value as it would be stored. */
    private record Bound(Function operator, Object value) {}

    static KeyRanges byKey(Store store) {
        return new KeyRanges(
                store.keyColumns(),
                IntStream.range(0, store.keyColumns().size())
                        .mapToObj(position -> directionOf(store, position))
                        .toList());
    }

    /** By its key, and then by its order as far as that goes by fed columns. */
    static KeyRanges byKeyAndOrder(Store.Ranking ranking) {
        var columns = new ArrayList<>(ranking.keyColumns());
        var directions = new ArrayList<>(Collections.nCopies(columns.size(), IndexOrder.Direction.ASCENDING));
        for (SortKey key : ranking.order()) {
            if (!(key.value() instanceof Expression.Column column)) {
                break;
            }
            columns.add(column.index());
            directions.add(IndexOrder.Direction.of(key));
        }
        return new KeyRanges(columns, directions);
    }

    static IndexOrder.Direction directionOf(Store store, int position) {
        return store.indexOrder().map(order -> order.directions().get(position)).orElse(IndexOrder.Direction.ASCENDING);
    }

    /** @param filter sees the store's rows */
    PositionRange of(Expression filter, List<Object> keyPrefix) {
        byte[] prefix = {};
        for (int position = 0; position < keyPrefix.size(); position++) {
            prefix = joined(prefix, directions.get(position).encode(keyPrefix.get(position)));
        }
        Span span = span(Expressions.conjuncts(filter), prefix, keyPrefix.size());
        PositionRange range = PositionRange.within(prefix).from(span.start);
        return Arrays.equals(span.end, Span.within(prefix).end)
                ? range
                : range.before(BinaryOperator.maxBy(ORDER).apply(span.start, span.end));
    }

    /** An equality leads on to the next column, so {@code a > 1 OR a = 1 AND b > 2}, which is {@code (a, b) > (1, 2)}, starts at its very row. */
    private Span span(List<Expression> conjuncts, byte[] prefix, int position) {
        Supervision.check();
        Span span = Span.within(prefix);
        if (position == columns.size()) {
            return span;
        }
        IndexOrder.Direction direction = directions.get(position);
        Object equal = null;
        for (Expression conjunct : conjuncts) {
            List<Expression> choices = Expressions.disjuncts(conjunct);
            if (choices.size() > 1) {
                span = span.and(choices.stream()
                        .map(choice -> span(Expressions.conjuncts(choice), prefix, position))
                        .reduce(Span::or)
                        .orElseThrow());
            } else if (boundIn(conjunct, position).orElse(null) instanceof Bound bound) {
                equal = bound.operator == Function.EQUAL ? bound.value : equal;
                span = span.and(span(bound, prefix, direction));
            }
        }
        return equal == null ? span : span.and(span(conjuncts, joined(prefix, direction.encode(equal)), position + 1));
    }

    private static Span span(Bound bound, byte[] prefix, IndexOrder.Direction direction) {
        var present = new Span(joined(prefix, AFTER_NULLS_FIRST), joined(prefix, NULLS_LAST));
        byte[] key = joined(prefix, direction.encode(bound.value));
        if (bound.operator == Function.STARTS_WITH) {
            // The last byte only ends the text.
            return Span.within(Arrays.copyOf(key, key.length - 1));
        }
        if (bound.operator == Function.EQUAL || bound.operator == Function.NOT_EQUAL) {
            return present;
        }
        Span at = Span.within(key);
        boolean less = bound.operator == Function.LESS || bound.operator == Function.LESS_OR_EQUAL;
        boolean strict = bound.operator == Function.LESS || bound.operator == Function.GREATER;
        return less == direction.descending()
                ? new Span(strict ? at.end : at.start, present.end)
                : new Span(present.start, strict ? at.start : at.end);
    }

    private Optional<Bound> boundIn(Expression conjunct, int position) {
        if (!(conjunct instanceof Expression.Call call) || call.arguments().size() != 2) {
            return Optional.empty();
        }
        boolean mirrored = call.function().comparison() && call.argument(0) instanceof Expression.Constant;
        if (!(call.argument(mirrored ? 0 : 1) instanceof Expression.Constant constant)) {
            return Optional.empty();
        }
        Optional<Object> stored = KeyPrefixes.keyPartOf(call.argument(mirrored ? 1 : 0), columns)
                .filter(part ->
                        part.position() == position && part.type().kind().hasOrderedKeys())
                .filter(part -> KeyPrefixes.isEncodedLike(constant, part.type()))
                .flatMap(part -> KeyPrefixes.asStored(constant.value(), part.type()));
        if (call.function().comparison()) {
            return stored.map(value -> new Bound(mirrored ? mirror(call.function()) : call.function(), value));
        }
        return (call.function() == Function.LIKE || call.function() == Function.STARTS_WITH)
                        && stored.orElse(null) instanceof String text
                ? Optional.of(new Bound(
                        Function.STARTS_WITH,
                        call.function() == Function.LIKE
                                ? END_OF_FIXED_PREFIX.matcher(text).replaceFirst("")
                                : text))
                : Optional.empty();
    }

    private static Function mirror(Function comparison) {
        return switch (comparison) {
            case LESS -> Function.GREATER;
            case LESS_OR_EQUAL -> Function.GREATER_OR_EQUAL;
            case GREATER -> Function.LESS;
            case GREATER_OR_EQUAL -> Function.LESS_OR_EQUAL;
            default -> comparison;
        };
    }

    private static byte[] joined(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }
}
