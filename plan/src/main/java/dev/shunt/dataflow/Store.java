package dev.shunt.dataflow;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.IndexOrder;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Keyed state, spread over the shards by a hash of the first {@link #partitionWidth} key columns. */
public sealed interface Store {
    StoreId id();

    /** Positions of the key in the store's rows. Each shard holds the rows in this order. */
    List<Integer> keyColumns();

    int partitionWidth();

    /** If present, it says how the rows are sorted and spread. Otherwise every key column ascends, with NULL last. */
    default Optional<IndexOrder> indexOrder() {
        return this instanceof Index index ? index.order : Optional.empty();
    }

    /** The shards that may have rows with these values in the first key columns. */
    default IntStream shardsOf(List<Object> keyPrefix, int shardCount) {
        if (indexOrder().isPresent() && !keyPrefix.isEmpty()) {
            return indexOrder().get().shardsOf(keyPrefix.getFirst(), shardCount);
        }
        if (keyPrefix.size() < partitionWidth()) {
            return IntStream.range(0, shardCount);
        }
        byte[] key = KeyCodec.encode(keyPrefix.subList(0, partitionWidth()));
        return IntStream.of(Partitioner.shardOf(key, key.length, shardCount));
    }

    /**
     * If present, a shard that first meets this store starts it as a copy-on-write fork of that one, as it stands
     * before the epoch. The two have the same shape, but for accumulators that only one of them names.
     */
    Optional<StoreId> forkOf();

    /** Only what reading it takes, for a store of this shape that is called {@code id}. */
    default Store shapeFor(StoreId id) {
        return switch (this) {
            case Table table -> new Table(id, table.keyColumns, table.missingValues);
            case Groups groups ->
                new Groups(
                        id, groups.keyWidth, groups.partitionWidth, groups.accumulators, List.of(), Optional.empty());
            case Index index ->
                index.with(id, List.of(), Optional.empty()).withWidening(index.widening.map(Widening::withoutOrigin));
            case Ranking ranking ->
                ranking.with(id, List.of(), Optional.empty())
                        .withWidening(ranking.widening.map(Widening::withoutOrigin));
            case Check _ -> new Check(id, List.of(), Optional.empty());
            case Output output -> output.with(id, List.of());
        };
    }

    /** A store whose contents are a function of the rows fed to it. */
    sealed interface Derived extends Store {
        List<StoreInput> inputs();

        /** Present for an index or a ranking that has gained columns without being written again. */
        default Optional<Widening> widening() {
            return Optional.empty();
        }

        /** The narrower store whose runs its backfill takes. */
        default Optional<StoreId> widenedFrom() {
            return widening().flatMap(Widening::origin).map(Widening.Origin::store);
        }

        /** The width that its stored positions name, if its rows have this one. */
        default int firstWidth(int width) {
            return widening().map(Widening::firstWidth).orElse(width);
        }
    }

    /**
     * A base table. Its rows are slots: a column keeps its slot for life, and a new column takes a new one.
     *
     * @param missingValues for each slot, what a row written before the slot existed holds there
     * @param forkOf present only for the twin of a table that a large load writes, and for the image that a stopped view reads
     */
    record Table(
            StoreId id, List<Integer> keyColumns, List<Expression.Constant> missingValues, Optional<StoreId> forkOf)
            implements Store {
        public Table(StoreId id, List<Integer> keyColumns, List<Expression.Constant> missingValues) {
            this(id, keyColumns, missingValues, Optional.empty());
        }

        @Override
        public int partitionWidth() {
            return keyColumns.size();
        }
    }

    /**
     * Aggregated groups. A row is the key, in the canonical form of {@code KeyCodec}, then each accumulator's value.
     * The first accumulator is a BIGINT total, and a group has a row while that is not zero.
     */
    record Groups(
            StoreId id,
            int keyWidth,
            int partitionWidth,
            List<Accumulator> accumulators,
            List<StoreInput> inputs,
            Optional<StoreId> forkOf)
            implements Derived {
        @Override
        public List<Integer> keyColumns() {
            return leading(keyWidth);
        }
    }

    /**
     * The rows exactly as fed, as a multiset that is found by its first {@code keyWidth} columns.
     *
     * @param mostListed present only for the referrers of a {@link Source.Lookup}, which nothing else reads. A shard that has
     *     more rows than this, or than a batch, for a key may <em>mark</em> the key, and keep none of them. The lookup then finds the
     *     rows of that key by a scan. Which keys are marked changes no result, and may differ after a replay
     * @param order present only for the store of a CREATE INDEX, which no join reads
     * @param becomes present only in a transition, for the table that has its id after the swap. It is fed that table's slots, and shows
     *     the first row of each key. Like a {@link Check}, it reports any other
     */
    record Index(
            StoreId id,
            int keyWidth,
            int partitionWidth,
            OptionalInt mostListed,
            Optional<IndexOrder> order,
            List<StoreInput> inputs,
            Optional<StoreId> forkOf,
            @Since(6) Optional<Widening> widening,
            @Since(6) Optional<Table> becomes)
            implements Derived {
        /** One that has the columns with which it was built, and stays an index. */
        public Index(
                StoreId id,
                int keyWidth,
                int partitionWidth,
                OptionalInt mostListed,
                Optional<IndexOrder> order,
                List<StoreInput> inputs,
                Optional<StoreId> forkOf) {
            this(id, keyWidth, partitionWidth, mostListed, order, inputs, forkOf, Optional.empty(), Optional.empty());
        }

        /** The table's key must be its first slots. */
        public static Index becoming(Table table, List<StoreInput> inputs) {
            int keyWidth = table.partitionWidth();
            return new Index(
                    table.id(),
                    keyWidth,
                    keyWidth,
                    OptionalInt.empty(),
                    Optional.empty(),
                    inputs,
                    Optional.empty(),
                    Optional.empty(),
                    Optional.of(table));
        }

        public Index with(StoreId otherId, List<StoreInput> otherInputs, Optional<StoreId> origin) {
            return new Index(
                    otherId, keyWidth, partitionWidth, mostListed, order, otherInputs, origin, widening, becomes);
        }

        public Index withWidening(Optional<Widening> other) {
            return new Index(id, keyWidth, partitionWidth, mostListed, order, inputs, forkOf, other, becomes);
        }

        /** One for a join. */
        public Index(
                StoreId id,
                int keyWidth,
                int partitionWidth,
                OptionalInt mostListed,
                List<StoreInput> inputs,
                Optional<StoreId> forkOf) {
            this(id, keyWidth, partitionWidth, mostListed, Optional.empty(), inputs, forkOf);
        }

        /** One that keeps all its rows. */
        public Index(StoreId id, int keyWidth, int partitionWidth, List<StoreInput> inputs, Optional<StoreId> forkOf) {
            this(id, keyWidth, partitionWidth, OptionalInt.empty(), inputs, forkOf);
        }

        @Override
        public List<Integer> keyColumns() {
            return leading(keyWidth);
        }
    }

    /**
     * The rows as fed, each followed by its rank among those that share its first {@code keyWidth} columns. Rows ranked
     * beyond {@code limit} are kept but not shown. ROW_NUMBER breaks ties by the rows' bytes, so that it is repeatable.
     *
     * @param window if present, a record of these calls' results takes the place of the rank, and there is no limit
     * @param stack if present, its calls' results take the place of the rank, and there is no window and no limit
     * @param sortsInPlace present if each key of the order is a fed column, and is stored only as that. Otherwise it is stored once more
     */
    record Ranking(
            StoreId id,
            int keyWidth,
            RankKind kind,
            Optional<WindowCalls> window,
            List<SortKey> order,
            OptionalLong limit,
            List<StoreInput> inputs,
            Optional<StoreId> forkOf,
            @Since(6) Optional<WindowStack> stack,
            @Since(6) Optional<Boolean> sortsInPlace,
            @Since(6) Optional<Widening> widening)
            implements Derived {
        /** One that stores the keys of its order apart. */
        public Ranking(
                StoreId id,
                int keyWidth,
                RankKind kind,
                Optional<WindowCalls> window,
                List<SortKey> order,
                OptionalLong limit,
                List<StoreInput> inputs,
                Optional<StoreId> forkOf) {
            this(
                    id,
                    keyWidth,
                    kind,
                    window,
                    order,
                    limit,
                    inputs,
                    forkOf,
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty());
        }

        /** One without a window. */
        public Ranking(
                StoreId id,
                int keyWidth,
                RankKind kind,
                List<SortKey> order,
                OptionalLong limit,
                List<StoreInput> inputs,
                Optional<StoreId> forkOf) {
            this(id, keyWidth, kind, Optional.empty(), order, limit, inputs, forkOf);
        }

        public Ranking with(StoreId otherId, List<StoreInput> otherInputs, Optional<StoreId> origin) {
            return new Ranking(
                    otherId, keyWidth, kind, window, order, limit, otherInputs, origin, stack, sortsInPlace, widening);
        }

        public Ranking computing(Optional<WindowCalls> otherWindow, List<SortKey> otherOrder) {
            return new Ranking(
                    id, keyWidth, kind, otherWindow, otherOrder, limit, inputs, forkOf, stack, sortsInPlace, widening);
        }

        public Ranking withLimit(OptionalLong other) {
            return new Ranking(id, keyWidth, kind, window, order, other, inputs, forkOf, stack, sortsInPlace, widening);
        }

        public Ranking withStack(WindowStack other) {
            return new Ranking(
                    id,
                    keyWidth,
                    kind,
                    window,
                    order,
                    limit,
                    inputs,
                    forkOf,
                    Optional.of(other),
                    sortsInPlace,
                    widening);
        }

        public Ranking sortingInPlace() {
            return new Ranking(
                    id, keyWidth, kind, window, order, limit, inputs, forkOf, stack, Optional.of(true), widening);
        }

        public Ranking withWidening(Optional<Widening> other) {
            return new Ranking(id, keyWidth, kind, window, order, limit, inputs, forkOf, stack, sortsInPlace, other);
        }

        /** The values that follow a fed row where it is stored. */
        public List<Expression> appendedSortValues() {
            return sortsInPlace.isPresent() ? List.of() : SortKey.values(order);
        }

        /** Its window's or its stack's. */
        public List<WindowCall> calls() {
            return stack.map(own ->
                            own.calls().stream().map(WindowStack.Call::function).toList())
                    .or(() -> window.map(WindowCalls::calls))
                    .orElse(List.of());
        }

        /** The call of its stack that gives a column. */
        public Optional<WindowStack.Call> callAt(int column) {
            return stack.stream()
                    .flatMap(own -> own.calls().stream())
                    .filter(call -> call.column() == column)
                    .findFirst();
        }

        /** That of its rows, which have the results after the fed columns. */
        public int width(int fedWidth) {
            return stack.map(own -> own.width(fedWidth)).orElse(fedWidth + 1);
        }

        @Override
        public List<Integer> keyColumns() {
            return leading(keyWidth);
        }

        @Override
        public int partitionWidth() {
            return keyWidth;
        }
    }

    /**
     * The rows that make a view fail, as a multiset. A fed row is the text from FAILURE_OF, then values that help to
     * find the row. Nothing reads a check; every epoch reports those that are not empty.
     */
    record Check(StoreId id, List<StoreInput> inputs, Optional<StoreId> forkOf) implements Derived {
        @Override
        public List<Integer> keyColumns() {
            return leading(1);
        }

        @Override
        public int partitionWidth() {
            return 1;
        }
    }

    /**
     * A view's rows, and the changelog that led to them. It is never forked, and only its successor reads it.
     *
     * @param predecessor the output that it replaces. Until the swap it holds only the difference from that one. A shard that has
     *     both, and is given a dataflow without that one, moves its rows and its changelog here
     * @param twinOf present during a large load, in a store that starts empty and gathers that output's changes by all other writes
     */
    record Output(
            StoreId id,
            String view,
            List<Field> fields,
            long keptMillis,
            Optional<StoreId> predecessor,
            List<StoreInput> inputs,
            @Since(5) Optional<StoreId> twinOf)
            implements Derived {
        public Output(
                StoreId id,
                String view,
                List<Field> fields,
                long keptMillis,
                Optional<StoreId> predecessor,
                List<StoreInput> inputs) {
            this(id, view, fields, keptMillis, predecessor, inputs, Optional.empty());
        }

        @Override
        public List<Integer> keyColumns() {
            return leading(fields.size());
        }

        @Override
        public int partitionWidth() {
            return fields.size();
        }

        @Override
        public Optional<StoreId> forkOf() {
            return Optional.empty();
        }

        public Output with(StoreId otherId, List<StoreInput> otherInputs) {
            return new Output(otherId, view, fields, keptMillis, predecessor, otherInputs, twinOf);
        }

        public Output twin(StoreId twinId, Optional<StoreId> twinOfPredecessor, List<StoreInput> inputsOverTwins) {
            return new Output(twinId, view, fields, keptMillis, twinOfPredecessor, inputsOverTwins, Optional.of(id));
        }
    }

    private static List<Integer> leading(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
