package dev.shunt.engine.program;

import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.Operators;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.group.FedValues;
import dev.shunt.operator.table.TableOperator;
import dev.shunt.planner.wiring.SharedLookups;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Compiles one dataflow after another, and keeps the operators and flows that an edit leaves alone. */
public final class ProgramCompiler {
    private final int shardCount;
    private final Sizes sizes;

    private volatile Compiled last = Compiled.NOTHING;
    private volatile Compiled ahead = Compiled.NOTHING;

    private record Compiled(
            Dataflow dataflow,
            Map<StoreId, CompiledStore> stores,
            Map<List<Reader>, CompiledSource> sources,
            Program program) {
        static final Compiled NOTHING = new Compiled(null, Map.of(), Map.of(), null);
    }

    /** It equals only itself, so whoever finds the same one again knows that the store has not changed. */
    private static final class CompiledStore {
        private final Store planned;
        private final Store bound;
        private final StoreOperator operator;

        CompiledStore(Store planned, int shardCount) {
            this.planned = planned;
            bound = BoundHomes.of(planned, shardCount);
            operator = Operators.of(bound);
        }
    }

    /** The input of a store that has this place among its inputs. */
    private record Reader(CompiledStore target, int place) {
        StoreInput input() {
            return ((Store.Derived) target.bound).inputs().get(place);
        }
    }

    /** {@code join} is null unless the source is one. */
    private record CompiledSource(
            Source source, List<CompiledStore> stores, List<CompiledFlow> flows, SourceNode.Origin.Joined join) {}

    private record SharedPass(SharedLookups.Kinship kinship, int level, boolean owed) {}

    private record InletName(int store, String part, Optional<BackfillId> owedBy) {}

    public ProgramCompiler(int shardCount, Sizes sizes) {
        this.shardCount = shardCount;
        this.sizes = sizes;
    }

    public Program compile(Dataflow dataflow) {
        Compiled expected = ahead;
        ahead = Compiled.NOTHING;
        last = dataflow.equals(expected.dataflow) ? expected : compileAfterLast(dataflow);
        return last.program;
    }

    /** Keeps the result for the next {@link #compile}, beside which it may run. */
    public void compileAhead(Dataflow likely) {
        ahead = compileAfterLast(likely);
    }

    private Compiled compileAfterLast(Dataflow dataflow) {
        var compilation = new Compilation();
        dataflow.stores().forEach(compilation::addStore);
        List<StoreNode> nodes = List.copyOf(compilation.nodes.values());
        List<Backfill> backfills = Backfill.allOf(nodes);
        backfills.forEach(backfill -> compilation
                .backfills
                .computeIfAbsent(backfill.store(), _ -> new ArrayList<>())
                .add(backfill));
        compilation.passes().forEach(compilation::addSource);
        var program = new Program(
                nodes,
                compilation.nodes,
                compilation.levels,
                List.copyOf(compilation.inlets.values()),
                backfills,
                shardCount,
                sizes);
        return new Compiled(dataflow, compilation.stores, compilation.sources, program);
    }

    private final class Compilation {
        private final Compiled earlier = last;
        private final Map<StoreId, CompiledStore> stores = new HashMap<>();
        private final Map<List<Reader>, CompiledSource> sources = new HashMap<>();
        private final Map<StoreId, StoreNode> nodes = new LinkedHashMap<>();
        private final Map<Source, List<Reader>> readers = new LinkedHashMap<>();
        private final Map<StoreId, List<Backfill>> backfills = new HashMap<>();
        private final Map<InletName, Inlet> inlets = new LinkedHashMap<>();
        private final List<Program.Level> levels = new ArrayList<>(List.of(emptyLevel()));

        private static Program.Level emptyLevel() {
            return new Program.Level(new ArrayList<>(), new ArrayList<>());
        }

        void addStore(Store planned) {
            CompiledStore known = earlier.stores.get(planned.id());
            CompiledStore store =
                    known != null && known.planned.equals(planned) ? known : new CompiledStore(planned, shardCount);
            if (stores.put(planned.id(), store) != null) {
                throw new IllegalArgumentException("The dataflow names " + planned.id() + " twice");
            }
            var noneYet = new StoreNode.Readers(new BitSet(), new BitSet());
            StoreNode node = switch (store.bound) {
                case Store.Table table ->
                    new StoreNode.Table(table, nodes.size(), noneYet, (TableOperator) store.operator);
                case Store.Derived derived -> {
                    int level = 1;
                    for (int place = 0; place < derived.inputs().size(); place++) {
                        Source source = derived.inputs().get(place).flow().source();
                        readers.computeIfAbsent(source, _ -> new ArrayList<>()).add(new Reader(store, place));
                        level = Math.max(level, levelOf(source) + 1);
                    }
                    yield new StoreNode.Derived(derived, nodes.size(), level, noneYet, store.operator);
                }
            };
            nodes.put(planned.id(), node);
            if (node.level() == levels.size()) {
                levels.add(emptyLevel());
            }
            levels.get(node.level()).stores().add(node);
        }

        private int levelOf(Source source) {
            return source.stores().mapToInt(id -> node(id).level()).max().orElse(0);
        }

        private StoreNode node(StoreId id) {
            StoreNode node = nodes.get(id);
            if (node == null) {
                throw new IllegalArgumentException("The dataflow reads " + id + " before it names it");
            }
            return node;
        }

        /** The readers of each source, together with those of any that are akin to it. */
        List<List<Reader>> passes() {
            var passes = new ArrayList<List<Reader>>();
            var shared = new HashMap<SharedPass, List<Reader>>();
            readers.forEach((source, its) -> {
                List<Reader> earlier = SharedLookups.kinshipOf(source, id -> node(id).store())
                        .map(kinship -> shared.putIfAbsent(
                                new SharedPass(
                                        kinship, levelOf(source), its.stream().anyMatch(this::isOwed)),
                                its))
                        .orElse(null);
                if (earlier == null) {
                    passes.add(its);
                } else {
                    earlier.addAll(its);
                }
            });
            return passes.stream()
                    .flatMap(its -> SharedLookups.fit(sourcesOf(its))
                            ? Stream.of(its)
                            : its.stream().map(List::of))
                    .toList();
        }

        private static List<Source> sourcesOf(List<Reader> its) {
            return its.stream().map(reader -> reader.input().flow().source()).toList();
        }

        private boolean isOwed(Reader reader) {
            return owing(reader).isPresent();
        }

        private Optional<BackfillId> owing(Reader reader) {
            return backfills.getOrDefault(reader.target.bound.id(), List.of()).stream()
                    .filter(backfill -> backfill.owes(reader.input()))
                    .map(Backfill::id)
                    .findFirst();
        }

        void addSource(List<Reader> its) {
            if (sourcesOf(its).getFirst() instanceof Source.Unit) {
                // It never changes.
                return;
            }
            List<CompiledStore> read = sourcesOf(its).stream()
                    .flatMap(Source::stores)
                    .distinct()
                    .map(stores::get)
                    .toList();
            CompiledSource compiled = earlier.sources.get(its);
            if (compiled == null || !compiled.stores.equals(read)) {
                compiled = compileSource(read, its);
            }
            sources.put(its, compiled);
            Source source = compiled.source;
            var inputs = new ArrayList<SourceNode.InputNode>();
            for (int place = 0; place < its.size(); place++) {
                inputs.add(connect(its.get(place), compiled.flows.get(place)));
            }
            levels.get(levelOf(source)).sources().add(new SourceNode(subscribe(source, compiled), inputs));
        }

        private CompiledSource compileSource(List<CompiledStore> read, List<Reader> its) {
            var expressions = new VectorCompiler();
            List<Flow> united = SharedLookups.overOneSource(
                    its.stream().map(reader -> reader.input().flow()).toList(), id -> node(id).store());
            Source source = united.getFirst().source();
            var flows = new ArrayList<CompiledFlow>();
            for (Reader reader : its) {
                StoreInput input = reader.input();
                flows.add(new CompiledFlow(input.with(united.get(flows.size())), reader.target.operator, expressions));
            }
            boolean isJoin = !(source instanceof Source.Stored || source instanceof Source.FedValues);
            return new CompiledSource(source, read, flows, isJoin ? compileJoin(source, columnsOf(flows)) : null);
        }

        private SourceNode.Origin.Joined compileJoin(Source source, BitSet wanted) {
            SourceOperator operator =
                    Operators.of(source, id -> node(id).store()).narrowedTo(wanted);
            Map<StoreId, BitSet> columns = new LinkedHashMap<>();
            source.stores().forEach(id -> columns.put(id, operator.columnsOf(id)));
            return new SourceNode.Origin.Joined(columns, operator);
        }

        private static BitSet columnsOf(List<CompiledFlow> flows) {
            var columns = new BitSet();
            flows.forEach(flow -> columns.or(flow.columns()));
            return columns;
        }

        private SourceNode.InputNode connect(Reader reader, CompiledFlow flow) {
            var target = (StoreNode.Derived) nodes.get(reader.target.bound.id());
            Optional<BackfillId> owed = owing(reader);
            List<Inlet> its = flow.parts().stream()
                    .map(part -> inlets.computeIfAbsent(
                            new InletName(target.index(), part.name(), owed),
                            name -> new Inlet(inlets.size(), target, name.part, part.rows(), owed)))
                    .toList();
            return new SourceNode.InputNode(target, owed, flow, its);
        }

        /** Tells a source's stores what it wants of their changes. */
        private SourceNode.Origin subscribe(Source source, CompiledSource compiled) {
            if (source instanceof Source.FedValues(StoreId id, int accumulator)) {
                return new SourceNode.Origin.Values(
                        node(id), new FedValues((Store.Groups) node(id).store(), accumulator));
            }
            BiConsumer<StoreId, BitSet> read = (id, columns) -> {
                node(id).readers().levels().set(levelOf(source));
                node(id).readers().columns().or(columns);
            };
            if (source instanceof Source.Stored(StoreId id)) {
                read.accept(id, columnsOf(compiled.flows));
                return new SourceNode.Origin.Stored(node(id));
            }
            compiled.join.columns().forEach(read);
            return compiled.join;
        }
    }
}
