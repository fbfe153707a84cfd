package dev.shunt.engine.build;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.program.CompiledFlow;
import dev.shunt.engine.program.Program;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.FilterBounds;
import dev.shunt.operator.PartShape;
import dev.shunt.planner.wiring.SharedLookups;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** One scan, and the inputs of all the backfills that share it, compiled once for all of a node's shards. */
final class ScanPlan {
    /**
     * Where rows go: into one part of one backfill.
     *
     * @param buffersToSkip what the {@link ShuffleWriter}s of all pieces have learnt of it
     */
    record Target(RunningBackfill backfill, int part, AtomicInteger buffersToSkip) {}

    /** @param targets for each of the flow's parts, an index into {@link ScanPlan#targets} */
    record Reader(RunningBackfill owner, CompiledFlow flow, List<Integer> targets) {}

    /** A pass that it serves. */
    record Member(RunningBackfill backfill, int passNumber) {
        Backfill.Pass pass() {
            return backfill.backfill.passes().get(passNumber);
        }

        Stream<StoreInput> inputs() {
            return backfill.backfill
                    .inputs()
                    .filter(input -> backfill.backfill.passOf(input).equals(pass()));
        }
    }

    final ScanKey key;
    final List<Member> members;
    final List<RunningBackfill> backfills;

    final List<Target> targets = new ArrayList<>();
    final List<Reader> readers = new ArrayList<>();
    final Set<Integer> fills = new TreeSet<>();

    final PieceSize pieceSize;

    /** As in {@link BuildTask#priority}. */
    final int priority;

    /** Until it has completed there are no targets, readers or source. */
    final CompletableFuture<Void> compiled = new CompletableFuture<>();

    ScannedSource source;

    /** As in {@link BuildTask#rowsOfItsScan}, on the led shard that began last. */
    volatile long rowsOfAShard;

    /** About what a batch takes for each row: its columns, as they are decoded and added up, and the results of all formulas. */
    long bytesOfARow;

    /** @param chains as {@link Backfill#longestChains} gives them */
    ScanPlan(List<Member> members, Program program, Map<BackfillId, Integer> chains) {
        this.members = members;
        key = new ScanKey(
                members.getFirst().backfill.startedWith().epoch(),
                members.stream()
                        .map(member -> new ScanKey.Pass(member.backfill.backfill.id(), member.passNumber))
                        .toList());
        backfills = members.stream().map(Member::backfill).toList();
        priority = backfills.stream()
                .mapToInt(each -> chains.get(each.backfill.id()))
                .max()
                .orElseThrow();
        pieceSize = new PieceSize(program.sizes());
        if (isWhole()) {
            members.stream()
                    .flatMap(Member::inputs)
                    .forEach(input -> input.fill().ifPresent(fills::add));
        }
    }

    boolean isWhole() {
        return members.getFirst().pass().whole();
    }

    boolean hasEnded() {
        return backfills.stream().allMatch(RunningBackfill::hasEnded);
    }

    /** A catch-up does the upkeep that epochs would have done, and that needs no {@link ScanGrant} either. */
    boolean isPaced() {
        return !backfills.getFirst().backfill.catchesUp();
    }

    /** No epoch should wait for this. */
    BuildTask compiling(Program program) {
        return new BuildTask() {
            @Override
            public List<RunningBackfill> owners() {
                return backfills;
            }

            @Override
            public int priority() {
                return priority;
            }

            @Override
            public boolean step() {
                compile(program);
                compiled.complete(null);
                return false;
            }
        };
    }

    private void compile(Program program) {
        List<Flow> flows = SharedLookups.overOneSource(
                members.stream().flatMap(Member::inputs).map(StoreInput::flow).toList(),
                id -> program.node(id).store());
        var compiler = new VectorCompiler();
        members.forEach(member -> addReaders(member, flows, compiler));
        var columns = new BitSet();
        readers.forEach(reader -> columns.or(reader.flow.columns()));
        bytesOfARow = Long.BYTES * (2L * columns.cardinality() + compiler.calls());
        source = new ScannedSource(
                flows.getFirst().source(),
                columns,
                FilterBounds.ofAny(flows.stream().map(flow -> FilterBounds.of(flow.filter()))),
                program);
    }

    /**
     * A store may have two equal inputs, whose rows then count twice.
     *
     * @param flows for all readers
     */
    private void addReaders(Member member, List<Flow> flows, VectorCompiler compiler) {
        RunningBackfill running = member.backfill;
        var places = new HashMap<PartShape, Integer>();
        for (StoreInput own : member.inputs().toList()) {
            var input = own.with(flows.get(readers.size()));
            CompiledFlow flow = running.backfill.compile(input, compiler);
            for (PartShape part : flow.parts()) {
                if (places.putIfAbsent(part, targets.size()) == null) {
                    targets.add(new Target(running, running.parts.indexOf(part), new AtomicInteger()));
                }
            }
            readers.add(new Reader(
                    running, flow, flow.parts().stream().map(places::get).toList()));
        }
    }

    /** The backfills count it under these. */
    List<ScanId> ids() {
        return backfills.stream()
                .flatMap(running -> fills.stream()
                        .map(fill -> new ScanId(running.backfill.id().store(), fill)))
                .toList();
    }

    /** What each row that is read counts for in a {@link ScanGrant}. */
    long price() {
        return readers.size();
    }
}
