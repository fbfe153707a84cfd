package dev.shunt.engine.program;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Feed;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.join.Join;
import dev.shunt.engine.program.SourceNode.FeedNode;
import dev.shunt.engine.program.SourceNode.FillNode;
import dev.shunt.engine.program.SourceNode.Input;
import dev.shunt.engine.row.BatchProjection;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.store.FedValues;
import dev.shunt.engine.store.Layout;
import dev.shunt.engine.store.Operator;
import dev.shunt.engine.store.TableOperator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.SharedCalls;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/** Goes through the stores once to learn the levels and what is read of each, and then builds the program. */
final class Compiler {
    private final Dataflow dataflow;
    private final Map<StoreId, StoreUse> stores = new LinkedHashMap<>();
    private final Map<Source, SourceUse> sources = new LinkedHashMap<>();
    private final Map<Integer, SourceUse> sourceOfFill = new HashMap<>();

    private int inletCount;

    Compiler(Dataflow dataflow) {
        this.inletCount = dataflow.stores().size();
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
        List<StoreNode> nodes = stores.values().stream().map(Compiler::build).toList();
        nodes.forEach(node -> levels.get(node.level()).stores().add(node));
        sources.forEach((source, use) -> levels.get(use.level).sources().add(build(source, use, nodes)));
        Map<Integer, Integer> fillLevels = new HashMap<>();
        sourceOfFill.forEach((fill, source) -> fillLevels.put(fill, source.level));
        return new Program(nodes, levels, fillLevels, inletCount);
    }

    private void survey(Store store) {
        StoreUse use = new StoreUse(store, stores.size());
        if (store instanceof Store.Derived derived) {
            use.level = 1;
            for (Feed feed : derived.feeds()) {
                use.level = Math.max(use.level, survey(feed, use).level + 1);
            }
        }
        if (stores.putIfAbsent(store.id(), use) != null) {
            throw new IllegalArgumentException("The dataflow names " + store.id() + " twice");
        }
    }

    private SourceUse survey(Feed feed, StoreUse target) {
        Source source = feed.flow().source();
        SourceUse use = sources.computeIfAbsent(source, this::survey);
        use.feeds.add(new FeedUse(feed, target.index, inletOf(feed, target)));
        if (source instanceof Source.Stored(StoreId store)) {
            feed.flow().expressions().forEach(expression -> use(store).needed.or(Expressions.columns(expression)));
        }
        if (feed.fill().isPresent() && sourceOfFill.computeIfAbsent(feed.fill().getAsInt(), _ -> use) != use) {
            throw new IllegalArgumentException("Fill " + feed.fill().getAsInt() + " has two sources");
        }
        return use;
    }

    private int inletOf(Feed feed, StoreUse target) {
        if (feed.fill().isEmpty() || !(target.store instanceof Store.Groups groups)) {
            return target.index;
        }
        if (groups.forkOf().isPresent() && !target.fillInlets.isEmpty()) {
            // What one fill of a fork takes back, another mostly gives again. In one spool the two cancel.
            return target.fillInlets.firstEntry().getValue().index();
        }
        return target.fillInlets
                .computeIfAbsent(feed.fill().getAsInt(), fill -> new FillInlet(inletCount++, fill))
                .index();
    }

    private SourceUse survey(Source source) {
        return switch (source) {
            case Source.Unit _ -> new SourceUse(0, null);
            case Source.Stored(StoreId store) -> surveyAlone(use(store));
            case Source.FedValues values -> surveyAlone(use(values.store()));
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

    private static StoreNode build(StoreUse use) {
        return switch (use.store) {
            case Store.Table table ->
                new StoreNode.Table(table, use.index, use.readerLevels, new TableOperator(table, use.needed));
            case Store.Derived derived ->
                new StoreNode.Derived(
                        derived,
                        use.index,
                        use.level,
                        use.readerLevels,
                        Operator.of(derived, use.needed),
                        List.copyOf(use.fillInlets.values()));
        };
    }

    private SourceNode build(Source source, SourceUse use, List<StoreNode> nodes) {
        List<FeedNode> live = new ArrayList<>();
        Map<Integer, FillNode> fills = new LinkedHashMap<>();
        BitSet scanned = new BitSet();
        List<Expression> expressions = new ArrayList<>();
        use.feeds.forEach(feedUse -> expressions.addAll(feedUse.feed().flow().expressions()));
        SharedCalls shared = new SharedCalls(expressions);
        for (FeedUse feedUse : use.feeds) {
            Feed feed = feedUse.feed();
            Projection projection = Projection.of(feed.flow(), shared);
            StoreNode.Derived target = (StoreNode.Derived) nodes.get(feedUse.target());
            FeedNode node = new FeedNode(
                    target,
                    feedUse.inlet(),
                    projection.mask(),
                    shared,
                    target.operator().feeder(feed, projection),
                    feed.fill().isPresent()
                                    && source instanceof Source.Stored(StoreId id)
                                    && use(id).store instanceof Store.Table
                            ? Optional.of(new BatchProjection(feed.flow()))
                            : Optional.empty());
            if (feed.fill().isEmpty()) {
                live.add(node);
            } else {
                fills.computeIfAbsent(feed.fill().getAsInt(), id -> new FillNode(id, new ArrayList<>()))
                        .feeds()
                        .add(node);
                scanned.or(projection.inputs());
            }
        }
        Input input = switch (source) {
            case Source.Unit _ -> new Input.Unit();
            case Source.Stored(StoreId id) -> new Input.Stored(use(id).index, Layout.of(use(id).store, scanned));
            case Source.FedValues(StoreId id, int accumulator) ->
                new Input.Values(use(id).index, new FedValues((Store.Groups) use(id).store, accumulator));
            case Source.Joined joined ->
                new Input.Joined(
                        use(joined.left().store()).index, use(joined.right().store()).index, use.join);
        };
        return new SourceNode(input, live, List.copyOf(fills.values()), awaitsMatches(source));
    }

    private boolean awaitsMatches(Source source) {
        return source instanceof Source.Joined joined
                && (joined.kind() == JoinKind.ANTI || joined.kind() == JoinKind.LEFT)
                && use(joined.right().store()).store instanceof Store.Derived right
                && right.feeds().stream().anyMatch(feed -> feed.fill().isPresent());
    }

    private static final class StoreUse {
        private final Store store;
        private final int index;
        private final BitSet needed = new BitSet();
        private final BitSet readerLevels = new BitSet();
        private final SequencedMap<Integer, FillInlet> fillInlets = new LinkedHashMap<>();
        private int level;

        StoreUse(Store store, int index) {
            this.store = store;
            this.index = index;
        }
    }

    private static final class SourceUse {
        private final int level;
        private final Join join;
        private final List<FeedUse> feeds = new ArrayList<>();

        SourceUse(int level, Join join) {
            this.level = level;
            this.join = join;
        }
    }

    private record FeedUse(Feed feed, int target, int inlet) {}
}
