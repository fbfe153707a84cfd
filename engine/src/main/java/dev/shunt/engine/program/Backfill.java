package dev.shunt.engine.program;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.MissedChanges;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that one store is still owed, unless some of its inputs {@linkplain StoreInput#follows follow} in a second one.
 * It is one stage of a migration, and its store gets it as a whole or not at all.
 *
 * <p>An input that has a fill is owed all of its source's rows. A <em>held</em> input has none, but reads what another backfill will
 * change, as below a patch. It stands still from the migration's start, and is owed all that its source has gained and lost since.
 *
 * @param filled the fills that are its own
 * @param awaited the backfills that must be done before its sources are whole
 * @param origins of its store and of the forks that its held inputs read, or none if some of those are not kept fresh. Forks start equal to
 *     their origins whenever they are made. So when this starts, its store is forked anew, and the held inputs are owed only what the
 *     forks above differ in from their origins, and none of the writes since the migration's start
 * @param catchesUp whether the store has been built, and is owed only the changes that it has missed since
 * @param further present if it takes the runs of a narrower store, as that stands in its snapshot, and adds only columns
 */
public record Backfill(
        BackfillId id,
        StoreNode.Derived target,
        Set<Integer> filled,
        Set<StoreInput> held,
        List<Pass> passes,
        Set<BackfillId> awaited,
        Map<StoreId, StoreId> origins,
        boolean catchesUp,
        Optional<FurtherColumns> further) {

    /** One way through a source, on each shard: through all its rows, or only those that differ from when its inputs were held. */
    public record Pass(Source source, boolean whole) {
        private static Pass of(StoreInput input) {
            return new Pass(input.flow().source(), input.fill().isPresent());
        }
    }

    /** Each comes after those that it awaits. */
    static List<Backfill> allOf(List<StoreNode> nodes) {
        var order = new BackfillOrder(nodes.stream().map(StoreNode::store).toList());
        Map<StoreId, StoreNode> byId =
                nodes.stream().collect(Collectors.toMap(node -> node.store().id(), node -> node));
        return nodes.stream()
                .flatMap(node -> order.debtsOf(node.store().id()).map(debt -> {
                    var target = (StoreNode.Derived) node;
                    boolean isBehind = BackfillOrder.missedBy(target.store()).isPresent();
                    List<Pass> passes = target.store().inputs().stream()
                            .filter(debt::includes)
                            .map(Pass::of)
                            .distinct()
                            .toList();
                    return new Backfill(
                            debt.id(),
                            target,
                            debt.fills(),
                            debt.held(),
                            passes,
                            debt.awaited(),
                            order.originsFor(target.store(), debt),
                            isBehind,
                            FurtherColumns.of(target, byId).filter(_ -> !isBehind));
                }))
                .toList();
    }

    /** For each, how many follow one another from it on, at the most. */
    public static Map<BackfillId, Integer> longestChains(List<Backfill> all) {
        var lengths = new HashMap<BackfillId, Integer>();
        for (Backfill backfill : all.reversed()) {
            int length = lengths.merge(backfill.id, 1, Math::max);
            backfill.awaited.forEach(earlier -> lengths.merge(earlier, length + 1, Math::max));
        }
        return lengths;
    }

    /** The stores whose live contents a transition would make stand still. A right plan has none. */
    public static List<StoreId> liveStoresHeld(Dataflow live, Dataflow transition) {
        return new BackfillOrder(transition.stores()).heldAmong(live.stores());
    }

    /** What follows if its store misses writes. All its inputs are then held, from the first epoch that it missed. */
    public Backfill catchUp() {
        List<Pass> differences = passes.stream()
                .map(pass -> new Pass(pass.source, false))
                .distinct()
                .toList();
        return new Backfill(
                id,
                target,
                filled,
                inputs().collect(Collectors.toSet()),
                differences,
                awaited,
                Map.of(),
                true,
                Optional.empty());
    }

    /** What its scans add to. */
    public List<PartShape> parts() {
        return further.map(own -> List.of(own.values()))
                .orElseGet(() -> inputs().flatMap(input -> target.operator().inputs(input).stream())
                        .map(BatchInput::shape)
                        .distinct()
                        .toList());
    }

    /** One of its inputs, for its scans. */
    public CompiledFlow compile(StoreInput input, VectorCompiler compiler) {
        return further.map(own -> new CompiledFlow(own.narrowed(input), own.inputs(own.narrowed(input)), compiler))
                .orElseGet(() -> new CompiledFlow(input, target.operator(), compiler));
    }

    /** Present if its store is a live one that is behind. */
    public Optional<MissedChanges> missed() {
        return BackfillOrder.missedBy(target.store());
    }

    public Pass passOf(StoreInput input) {
        return catchesUp ? new Pass(input.flow().source(), false) : Pass.of(input);
    }

    public StoreId store() {
        return target.store().id();
    }

    /** Whether the input's changes reach the store only through this backfill. */
    public boolean owes(StoreInput input) {
        return input.fill().isPresent() ? filled.contains(input.fill().getAsInt()) : held.contains(input);
    }

    public Stream<StoreInput> inputs() {
        return target.store().inputs().stream().filter(this::owes);
    }

    /** Whether no epoch writes the store before the backfill is attached. An output that is behind a large load is still stamped. */
    public boolean stopsItsStore() {
        return !(target.store() instanceof Store.Output && missed().isPresent())
                && target.store().inputs().stream()
                        .allMatch(input -> owes(input) || input.flow().source() instanceof Source.Unit);
    }

    public IntStream fills() {
        return inputs().flatMapToInt(input -> input.fill().stream()).distinct();
    }
}
