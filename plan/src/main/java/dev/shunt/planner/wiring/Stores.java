package dev.shunt.planner.wiring;

import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.MissedChanges;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.dataflow.Widening;
import dev.shunt.dataflow.WindowCalls;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** Copies stores with some of their fields changed. */
public final class Stores {
    private Stores() {}

    /** Under another id it is widened from no store. */
    public static Store.Derived like(
            Store.Derived original, StoreId id, List<StoreInput> inputs, Optional<StoreId> forkOf) {
        Store.Derived model = id.equals(original.id()) ? original : withoutNarrower(original);
        return switch (model) {
            case Store.Groups groups ->
                new Store.Groups(id, groups.keyWidth(), groups.partitionWidth(), groups.accumulators(), inputs, forkOf);
            case Store.Index index -> index.with(id, inputs, forkOf);
            case Store.Ranking ranking -> ranking.with(id, inputs, forkOf);
            case Store.Check _ -> new Store.Check(id, inputs, forkOf);
            case Store.Output output -> output.with(id, inputs);
        };
    }

    /** Any store but an index or a ranking stays as it is. */
    public static Store.Derived widened(Store.Derived store, Optional<Widening> widening) {
        return switch (store) {
            case Store.Index index -> index.withWidening(widening);
            case Store.Ranking ranking -> ranking.withWidening(widening);
            case Store.Groups _, Store.Check _, Store.Output _ -> store;
        };
    }

    /** As it is once it has been built. */
    public static Store.Derived withoutNarrower(Store.Derived store) {
        return store.widenedFrom().isEmpty()
                ? store
                : widened(store, store.widening().map(Widening::withoutOrigin));
    }

    /** A fork that is never written, for the views that have stopped. */
    public static Store imageOf(Store origin, StoreId id) {
        return imageOf(origin, origin.id(), id);
    }

    /** The same, with the rows of another store that is like the origin. */
    public static Store imageOf(Store origin, StoreId from, StoreId id) {
        return switch (origin) {
            case Store.Table table -> new Store.Table(id, table.keyColumns(), table.missingValues(), Optional.of(from));
            case Store.Derived derived -> like(derived, id, List.of(), Optional.of(from));
        };
    }

    /** The same store while it is behind. */
    public static Store owed(Store.Derived store, MissedChanges missed) {
        List<StoreInput> inputs =
                store.inputs().stream().map(input -> input.owed(missed)).toList();
        return store instanceof Store.Output output
                ? output.with(output.id(), inputs)
                : like(store, store.id(), inputs, store.forkOf());
    }

    public static Store.Groups withAccumulators(Store.Groups model, List<Accumulator> accumulators) {
        return new Store.Groups(
                model.id(), model.keyWidth(), model.partitionWidth(), accumulators, model.inputs(), model.forkOf());
    }

    /** Whether one could be a fork of the other. */
    public static boolean sameShape(Store.Derived first, Store.Derived second) {
        return bare(first, first.id()).equals(bare(second, first.id()));
    }

    private static Store bare(Store.Derived store, StoreId id) {
        Store.Derived unfed = widened(like(store, id, List.of(), Optional.empty()), Optional.empty());
        return switch (unfed) {
            case Store.Groups groups -> withAccumulators(groups, List.of());
            // A fork stores its sort keys as its origin does, and a stack's calls are no part of its rows.
            case Store.Ranking ranking ->
                withoutPrecisions(ranking.stack().isPresent() ? ranking.withStack(WindowStack.EMPTY) : ranking)
                        .withLimit(OptionalLong.empty())
                        .sortingInPlace();
            case Store.Index _, Store.Check _, Store.Output _ -> unfed;
        };
    }

    /** A new formula for a sort key or an argument seldom has the length or the precision of the old one, and no row is stored by those. */
    private static Store.Ranking withoutPrecisions(Store.Ranking ranking) {
        UnaryOperator<Expression> plain = value -> value instanceof Expression.Column(int index, Type type)
                ? new Expression.Column(index, Type.of(type.kind()))
                : value;
        return ranking.computing(
                ranking.window()
                        .map(window -> new WindowCalls(window.peerKeys(), WindowCall.rewrite(window.calls(), plain))),
                SortKey.rewrite(ranking.order(), plain));
    }

    /** A fork of a store, for rows of the types that {@code wanted} names. */
    public static Store.Derived forkOf(Store.Derived origin, StoreId id, Store.Derived wanted) {
        Store.Derived fork = like(origin, id, List.of(), Optional.of(origin.id()));
        return fork instanceof Store.Ranking ranking && wanted instanceof Store.Ranking types
                ? ranking.computing(types.window(), types.order())
                : fork;
    }
}
