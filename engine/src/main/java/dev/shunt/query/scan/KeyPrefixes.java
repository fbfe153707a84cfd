package dev.shunt.query.scan;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the key prefixes outside which a flow's filter passes no row. The filter is still applied, so a prefix need only
 * follow from it.
 */
final class KeyPrefixes {
    /** Each prefix is one request to the shards. */
    private static final int MAX_PREFIXES = 64;

    /** A key column, by its position in the key and the type in which it is stored. */
    record KeyPart(int position, Type type) {}

    /** Which of the source's columns show a key column. */
    private final Map<Integer, KeyPart> keyParts = new HashMap<>();

    private final Map<Integer, Set<Object>> allowedValues = new HashMap<>();

    /** Gives just the empty prefix if the filter does not restrict the first key column. No row is under two prefixes. */
    static List<List<Object>> of(Flow flow, java.util.function.Function<StoreId, Store> stores) {
        var finder = new KeyPrefixes();
        switch (flow.source()) {
            case Source.Unit _, Source.FedValues _ -> {}
            case Source.Stored(StoreId store) -> {
                finder.addStored(flow.filter(), stores.apply(store).keyColumns());
                if (stores.apply(store).indexOrder().isPresent()) {
                    Expressions.conjuncts(flow.filter()).forEach(finder::restrictByTest);
                }
            }
            case Source.LookedUp lookedUp -> {
                finder.addSide(
                        lookedUp.rows(), stores.apply(lookedUp.rows().store()).keyColumns(), 0);
                finder.addLookedUp(lookedUp, stores);
            }
            case Source.Joined join -> {
                // A side that an outer join pads is all NULL, and so equals no constant: either side tells the key.
                int offset = 0;
                for (Source.Side side : List.of(join.left(), join.right())) {
                    finder.addSide(side, stores.apply(side.store()).keyColumns().subList(0, join.keyWidth()), offset);
                    offset += side.columns().size();
                }
            }
        }
        List<Expression> conjuncts = Expressions.conjuncts(flow.filter());
        conjuncts.forEach(finder::restrict);
        return conjuncts.stream().anyMatch(KeyPrefixes::comparesNull) ? List.of() : finder.prefixes();
    }

    /** The keys that one of a flow's lookups has for the rows that pass its filter, if that leaves only a few. None holds a NULL. */
    static Optional<List<List<Object>>> askedOf(
            Source.Lookup lookup, Flow flow, java.util.function.Function<StoreId, Store> stores) {
        var finder = new KeyPrefixes();
        for (int position = 0; position < lookup.key().size(); position++) {
            if (lookup.key().get(position) instanceof Column(int index, Type type)) {
                finder.keyParts.put(index, new KeyPart(position, type));
            }
        }
        finder.addLookedUp((Source.LookedUp) flow.source(), stores);
        Expressions.conjuncts(flow.filter()).forEach(finder::restrict);
        return Optional.of(finder.prefixes())
                .filter(keys -> keys.stream()
                        .allMatch(key ->
                                !key.isEmpty() && key.size() == lookup.key().size()));
    }

    /** As when a key is asked of the half of a full join that lacks it. */
    private static boolean comparesNull(Expression conjunct) {
        return conjunct instanceof Call call
                && (call.function() == Function.EQUAL || call.function() == Function.IN)
                && call.argument(0) instanceof Constant constant
                && constant.value() == null;
    }

    /** The key column of a store that an expression over its rows equals, if any. */
    static Optional<KeyPart> keyPartOf(Expression expression, Store store) {
        return keyPartOf(expression, store.keyColumns());
    }

    static Optional<KeyPart> keyPartOf(Expression expression, List<Integer> keyColumns) {
        var finder = new KeyPrefixes();
        finder.addStored(expression, keyColumns);
        return finder.keyPartOf(expression);
    }

    /** The same, if the expression also is NULL only where that column is, and the store has its values in their order. */
    static Optional<KeyPart> sortedAs(Expression expression, Store store) {
        return keyPartOf(expression, store).filter(part -> part.type().kind().hasOrderedKeys() && !hasCase(expression));
    }

    private static boolean hasCase(Expression expression) {
        return expression instanceof Call call
                && (call.function() == Function.CASE
                        || call.arguments().stream().anyMatch(KeyPrefixes::hasCase));
    }

    /** Stores do not know their types, so they are taken from the expression that uses the columns. */
    private void addStored(Expression user, List<Integer> keyColumns) {
        if (user instanceof Column(int index, Type type) && keyColumns.contains(index)) {
            keyParts.put(index, new KeyPart(keyColumns.indexOf(index), type));
        } else if (user instanceof Call call) {
            call.arguments().forEach(argument -> addStored(argument, keyColumns));
        }
    }

    private void addSide(Source.Side side, List<Integer> keyColumns, int offset) {
        var stored = new KeyPrefixes();
        for (int i = 0; i < side.columns().size(); i++) {
            int column = offset + i;
            stored.addStored(side.columns().get(i), keyColumns);
            stored.keyPartOf(side.columns().get(i)).ifPresent(part -> keyParts.put(column, part));
        }
    }

    /** A key column of what is looked up is NULL, or equals the value by which it was found. */
    private void addLookedUp(Source.LookedUp source, java.util.function.Function<StoreId, Store> stores) {

        int offset = source.rows().columns().size();
        for (Source.Lookup lookup : source.lookups()) {
            List<Integer> keyColumns = stores.apply(lookup.side().store()).keyColumns();
            var found = new KeyPrefixes();
            found.addSide(
                    lookup.side(),
                    keyColumns.subList(keyColumns.size() - lookup.key().size(), keyColumns.size()),
                    offset);
            found.keyParts.forEach((column, own) ->
                    keyPartOf(lookup.key().get(own.position())).ifPresent(part -> keyParts.put(column, part)));
            offset += lookup.side().columns().size();
        }
    }

    private void restrict(Expression predicate) {
        if (!(predicate instanceof Call call)
                || (call.function() != Function.EQUAL && call.function() != Function.IN)) {
            return;
        }
        boolean mirrored = call.function() == Function.EQUAL && call.arguments().getFirst() instanceof Constant;
        List<Expression> arguments = mirrored ? call.arguments().reversed() : call.arguments();
        List<Expression> candidates = arguments.subList(1, arguments.size());
        Optional<KeyPart> part = keyPartOf(arguments.getFirst());
        if (part.isEmpty()
                || !candidates.stream()
                        .allMatch(candidate -> candidate instanceof Constant constant
                                && isEncodedLike(constant, part.get().type()))) {
            return;
        }
        var values = new LinkedHashSet<Object>();
        for (Expression candidate : candidates) {
            asStored(((Constant) candidate).value(), part.get().type()).ifPresent(values::add);
        }
        allow(part.get(), values);
    }

    /** {@code a IS NULL}, {@code a} and {@code NOT a} each leave one value. */
    private void restrictByTest(Expression predicate) {
        Expression tested = predicate;
        Boolean value = true;
        if (predicate instanceof Call call
                && (call.function() == Function.IS_NULL || call.function() == Function.NOT)) {
            tested = call.argument(0);
            value = call.function() == Function.NOT ? false : null;
        }
        if (tested instanceof Column column && keyParts.containsKey(column.index())) {
            allow(keyParts.get(column.index()), new HashSet<>(Collections.singleton(value)));
        }
    }

    private void allow(KeyPart part, Set<Object> values) {
        allowedValues.computeIfAbsent(part.position(), _ -> values).retainAll(values);
    }

    private List<List<Object>> prefixes() {
        List<List<Object>> prefixes = List.of(List.of());
        for (int position = 0; allowedValues.containsKey(position); position++) {
            Set<Object> values = allowedValues.get(position);
            if ((long) prefixes.size() * values.size() > MAX_PREFIXES) {
                break;
            }
            var longer = new ArrayList<List<Object>>();
            for (List<Object> prefix : prefixes) {
                for (Object value : values) {
                    longer.add(new ArrayList<>(prefix));
                    longer.getLast().add(value);
                }
            }
            prefixes = longer;
        }
        return prefixes;
    }

    /** The key column that the expression equals whenever it is not NULL. */
    private Optional<KeyPart> keyPartOf(Expression expression) {
        if (expression instanceof Column column) {
            return Optional.ofNullable(keyParts.get(column.index()));
        }
        if (!(expression instanceof Call call) || call.arguments().isEmpty()) {
            return Optional.empty();
        }
        List<Expression> values = call.arguments().stream()
                .filter(argument -> !(argument instanceof Constant constant && constant.value() == null))
                .toList();
        if (call.function() == Function.COALESCE && values.size() == 1) {
            return keyPartOf(values.getFirst());
        }
        if (call.function() == Function.CASE && call.arguments().size() == 3 && !values.contains(call.argument(2))) {
            return keyPartOf(call.argument(1));
        }
        return keyPartOf(call.arguments().getFirst()).filter(part -> switch (call.function()) {
            case CAST -> keepsValue(part.type(), call.type());
            case ROUND ->
                call.arguments().size() == 2
                        && call.arguments().getLast() instanceof Constant(Long scale, Type _)
                        && hasScaleAtMost(part.type(), scale);
            case COALESCE ->
                call.arguments().stream()
                        .allMatch(argument -> keyPartOf(argument)
                                .filter(other -> other.position() == part.position())
                                .isPresent());
            default -> false;
        });
    }

    private static boolean keepsValue(Type from, Type to) {
        if (to.kind() == Type.Kind.NUMERIC) {
            return to.scale() == Type.UNCONSTRAINED
                    ? from.kind().integral() || from.kind() == Type.Kind.NUMERIC
                    : hasScaleAtMost(from, to.scale());
        }
        if (from.kind() == Type.Kind.TEXT || from.kind() == Type.Kind.VARCHAR) {
            return to.equals(Type.TEXT) || to.equals(Type.of(Type.Kind.VARCHAR));
        }
        return from.kind().integral() && to.kind().integral();
    }

    private static boolean hasScaleAtMost(Type type, long scale) {
        return type.kind().integral()
                ? scale >= 0
                : type.kind() == Type.Kind.NUMERIC && type.scale() != Type.UNCONSTRAINED && type.scale() <= scale;
    }

    /**
     * Whether {@link #asStored} can find the constant's place among keys of that type. The pattern in {@code code LIKE 'DE%'}
     * cannot be placed among CHAR keys: it is a text, and its bytes start with another tag.
     */
    static boolean isEncodedLike(Constant constant, Type stored) {
        Type.Kind kind = constant.type().kind();
        return constant.value() == null
                || kind.family() == stored.kind().family()
                || (kind == Type.Kind.NUMERIC && stored.kind().integral());
    }

    /** The stored value that equals the constant, if there can be one. */
    static Optional<Object> asStored(Object constant, Type stored) {
        if (constant instanceof BigDecimal number && stored.kind().integral()) {
            long whole = number.longValue();
            return BigDecimal.valueOf(whole).compareTo(number) == 0 ? Optional.of(whole) : Optional.empty();
        }
        return Optional.ofNullable(constant).map(KeyCodec::canonical);
    }
}
