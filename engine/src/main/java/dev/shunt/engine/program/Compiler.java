package dev.shunt.engine.program;

import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.join.Join;
import dev.shunt.engine.program.SourceNode.Input;
import dev.shunt.engine.program.SourceNode.InputNode;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.store.FedValues;
import dev.shunt.engine.store.Operator;
import dev.shunt.engine.store.TableOperator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.SharedCalls;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** Goes through the stores once to learn the levels and what is read of each, and then builds the program. */
final class Compiler {
    private final Dataflow dataflow;
    private final Sizes sizes;
    private final Map<StoreId, StoreUse> stores = new LinkedHashMap<>();
    private final Map<Source, SourceUse> sources = new LinkedHashMap<>();

    Compiler(Dataflow dataflow, Sizes sizes) {
        this.sizes = sizes;
        this.dataflow = dataflow;
    }

    Program compile() {
        dataflow.stores().forEach(this::survey);
        List<Program.Level> levels = new ArrayList<>();
        int lastLevel =
                stores.values().stream().mapToInt(use -> use.level).max().orElse(0);
        for (int level = 0; level <= lastLevel; level++) {
            levels.add(new Program.Level(new ArrayList<>(), new ArrayList<>()));
        }
        List<StoreNode> nodes = stores.values().stream().map(this::build).toList();
        nodes.forEach(node -> levels.get(node.level()).stores().add(node));
        SequencedMap<StoreId, Backfill> backfills = backfills(nodes);
        sources.forEach((source, use) -> levels.get(use.level).sources().add(build(source, use, nodes, backfills)));
        return new Program(nodes, levels, List.copyOf(backfills.values()), sizes);
    }

    private SequencedMap<StoreId, Backfill> backfills(List<StoreNode> nodes) {
        var order = new BackfillOrder(dataflow);
        var backfills = new LinkedHashMap<StoreId, Backfill>();
        for (StoreNode node : nodes) {
            order.idOf(node.store().id()).ifPresent(id -> {
                var target = (StoreNode.Derived) node;
                List<BatchInput> inputs = target.operator().batchInputs(BackfillOrder.owed(target.store()));
                List<PartShape> shapes =
                        inputs.stream().map(BatchInput::shape).distinct().toList();
                int inlet = nodes.size() + backfills.size();
                backfills.put(
                        node.store().id(),
                        new Backfill(
                                id,
                                target,
                                inlet,
                                inputs,
                                shapes,
                                order.isTakenAsChanges(id),
                                order.awaitedBy(id),
                                order.reachedBy(id)));
            });
        }
        return backfills;
    }

    private void survey(Store store) {
        StoreUse use = new StoreUse(store, stores.size());
        if (store instanceof Store.Derived derived) {
            use.level = 1;
            for (StoreInput storeInput : derived.inputs()) {
                use.level = Math.max(use.level, survey(storeInput, use).level + 1);
            }
        }
        if (stores.putIfAbsent(store.id(), use) != null) {
            throw new IllegalArgumentException("The dataflow names " + store.id() + " twice");
        }
    }

    private SourceUse survey(StoreInput storeInput, StoreUse target) {
        Source source = storeInput.flow().source();
        SourceUse use = sources.computeIfAbsent(source, this::survey);
        use.inputs.add(new InputUse(storeInput, target.index));
        if (source instanceof Source.Stored(StoreId store)) {
            storeInput
                    .flow()
                    .expressions()
                    .forEach(expression -> use(store).needed.or(Expressions.columns(expression)));
        }
        return use;
    }

    private SourceUse survey(Source source) {
        return switch (source) {
            case Source.Unit _ -> new SourceUse(0, null);
            case Source.Stored(StoreId store) -> surveyAlone(use(store));
            case Source.FedValues values -> surveyAlone(use(values.store()));
            case Source.LookedUp _ -> throw new UnsupportedOperationException("lookups");
            case Source.Joined joined -> {
                StoreUse left = use(joined.left().store());
                StoreUse right = use(joined.right().store());
                Join join = new Join(joined, id -> use(id).store);
                int level = Math.max(left.level, right.level);
                left.needed.or(join.leftInputs());
                right.needed.or(join.rightInputs());
                left.readerLevels.set(level);
                right.readerLevels.set(level);
                yield new SourceUse(level, join);
            }
        };
    }

    private static SourceUse surveyAlone(StoreUse read) {
        read.readerLevels.set(read.level);
        return new SourceUse(read.level, null);
    }

    private StoreUse use(StoreId id) {
        StoreUse use = stores.get(id);
        if (use == null) {
            throw new IllegalArgumentException("The dataflow reads " + id + " before it names it");
        }
        return use;
    }

    private StoreNode build(StoreUse use) {
        return switch (use.store) {
            case Store.Table table ->
                new StoreNode.Table(
                        table, use.index, use.readerLevels, new TableOperator(table, use.needed, sizes.blockRows()));
            case Store.Derived derived ->
                new StoreNode.Derived(
                        derived, use.index, use.level, use.readerLevels, Operator.of(derived, use.needed));
        };
    }

    private SourceNode build(Source source, SourceUse use, List<StoreNode> nodes, Map<StoreId, Backfill> backfills) {
        List<InputNode> inputs = new ArrayList<>();
        List<Expression> expressions = new ArrayList<>();
        use.inputs.forEach(
                inputUse -> expressions.addAll(inputUse.input().flow().expressions()));
        SharedCalls shared = new SharedCalls(expressions);
        for (InputUse inputUse : use.inputs) {
            StoreInput storeInput = inputUse.input();
            Projection projection = Projection.of(storeInput.flow(), shared);
            StoreNode.Derived target = (StoreNode.Derived) nodes.get(inputUse.target());
            int inlet = storeInput.fill().isEmpty()
                    ? target.index()
                    : backfills.get(target.store().id()).inlet();
            inputs.add(new InputNode(
                    target, inlet, projection.mask(), shared, target.operator().compiledInput(storeInput, projection)));
        }
        Input input = switch (source) {
            case Source.Unit _ -> new Input.Unit();
            case Source.Stored(StoreId id) -> new Input.Stored(use(id).index);
            case Source.FedValues(StoreId id, int accumulator) ->
                new Input.Values(use(id).index, new FedValues((Store.Groups) use(id).store, accumulator));
            case Source.LookedUp _ -> throw new UnsupportedOperationException("lookups");
            case Source.Joined joined ->
                new Input.Joined(
                        use(joined.left().store()).index, use(joined.right().store()).index, use.join);
        };
        return new SourceNode(input, inputs);
    }

    private static final class StoreUse {
        private final Store store;
        private final int index;
        private final BitSet needed = new BitSet();
        private final BitSet readerLevels = new BitSet();

        private int level;

        StoreUse(Store store, int index) {
            this.store = store;
            this.index = index;
        }
    }

    private static final class SourceUse {
        private final int level;
        private final Join join;
        private final List<InputUse> inputs = new ArrayList<>();

        SourceUse(int level, Join join) {
            this.level = level;
            this.join = join;
        }
    }

    private record InputUse(StoreInput input, int target) {}
}
