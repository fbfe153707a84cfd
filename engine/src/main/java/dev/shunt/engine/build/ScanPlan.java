package dev.shunt.engine.build;

import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.CompiledFlow;
import dev.shunt.engine.program.Program;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.PartShape;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** One pass, and the inputs of all the backfills that share it, compiled once for all of a node's shards. */
final class ScanPlan {
    /**
     * Where rows go: into one part of one backfill.
     *
     * @param buffersToSkip what the {@link ShuffleWriter}s of all pieces have learnt of it
     */
    record Target(RunningBackfill backfill, int part, AtomicInteger buffersToSkip) {}

    /** @param targets for each of the flow's parts, an index into {@link ScanPlan#targets} */
    record Reader(RunningBackfill owner, CompiledFlow flow, List<Integer> targets) {}

    final Backfill.Pass pass;
    final List<RunningBackfill> backfills;

    /** The pass's place among those of each backfill. */
    final List<Integer> passNumbers;

    final List<Target> targets = new ArrayList<>();
    final List<Reader> readers = new ArrayList<>();
    final Set<Integer> fills = new TreeSet<>();

    final PieceSize pieceSize;

    /** As in {@link BuildTask#priority}. */
    final int priority;

    /** Until it has completed there are no targets, readers or source. */
    final CompletableFuture<Void> compiled = new CompletableFuture<>();

    ScannedSource source;

    ScanPlan(Backfill.Pass pass, List<RunningBackfill> backfills, Program program, int priority) {
        this.priority = priority;
        this.pass = pass;
        this.backfills = backfills;
        passNumbers = backfills.stream()
                .map(running -> running.backfill.passes().indexOf(pass))
                .toList();
        pieceSize = new PieceSize(program.sizes().bufferRows());
        backfills.stream()
                .flatMap(running -> running.backfill.inputs())
                .filter(input -> Backfill.Pass.of(input).equals(pass))
                .forEach(input -> input.fill().ifPresent(fills::add));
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
        var compiler = new VectorCompiler();
        backfills.forEach(running -> addReaders(running, compiler));
        var columns = new BitSet();
        readers.forEach(reader -> columns.or(reader.flow.columns()));
        source = new ScannedSource(pass.source(), columns, program);
    }

    /** A store may have two equal inputs, whose rows then count twice. */
    private void addReaders(RunningBackfill running, VectorCompiler compiler) {
        var places = new HashMap<PartShape, Integer>();
        for (StoreInput input : running.backfill.inputs().toList()) {
            if (Backfill.Pass.of(input).equals(pass)) {
                var flow = new CompiledFlow(input, running.backfill.target().operator(), compiler);
                for (PartShape part : flow.parts()) {
                    if (places.putIfAbsent(part, targets.size()) == null) {
                        targets.add(new Target(running, running.parts.indexOf(part), new AtomicInteger()));
                    }
                }
                readers.add(new Reader(
                        running, flow, flow.parts().stream().map(places::get).toList()));
            }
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
