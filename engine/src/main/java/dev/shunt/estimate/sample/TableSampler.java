package dev.shunt.estimate.sample;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.table.MergedBlock;
import dev.shunt.engine.table.TableReader;
import dev.shunt.engine.table.TableSpaces;
import dev.shunt.storage.StateSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Samples a table in two steps: its directory, and then a few rows from blocks at even strides through that. */
final class TableSampler {
    /** A block that was drawn, and the rows that it seems to stand for. */
    private record Drawn(EntryRun run, int index, int mostRows) {
        double weight() {
            return run.weight() * mostRows;
        }

        MergedBlock read(TableReader reader) {
            return reader.merged(run.keys().get(index), run.values().get(index));
        }
    }

    private TableSampler() {}

    /** Gives about as many rows as are wanted. If the table has no more, it gives them all, with a weight of 1. */
    static List<EntryRun> sample(StateSnapshot state, Store.Table table, int wanted, long seed) {
        Optional<EntryRun> all = whole(state, table, Math.max(wanted, Sampler.LEAF_ENTRIES));
        if (all.isPresent()) {
            return List.of(all.get());
        }
        List<Drawn> blocks =
                listed(Sampler.sample(state, TableSpaces.of(table.id()).directory(), wanted, seed));
        double stride = blocks.stream().mapToDouble(Drawn::weight).sum() / Sampler.runsFor(wanted);
        var reader = new TableReader(table, state);
        var runs = new ArrayList<EntryRun>();
        double next = stride * new SplittableRandom(seed).nextDouble();
        for (Drawn block : blocks) {
            MergedBlock merged = next < block.weight() ? block.read(reader) : null;
            for (; next < block.weight(); next += stride) {
                int size = merged.size();
                int pieces = Math.ceilDiv(size, Sampler.RUN_ENTRIES);
                int piece = (int) (pieces * next / block.weight());
                if (piece < pieces) {
                    double weight = stride * pieces / block.mostRows;
                    runs.add(rowsOf(merged, piece * size / pieces, (piece + 1) * size / pieces, weight));
                }
            }
            next -= block.weight();
        }
        return runs;
    }

    /** All the rows, unless there are more than {@code most}. */
    static Optional<EntryRun> whole(StateSnapshot state, Store.Table table, int most) {
        var keys = new ArrayList<byte[]>();
        var rows = new ArrayList<byte[]>();
        try (var mergedBlocks = new TableReader(table, state).scan(new byte[0], new byte[0])) {
            for (MergedBlock merged = mergedBlocks.next(); merged != null; merged = mergedBlocks.next()) {
                if (keys.size() + merged.size() > most) {
                    return Optional.empty();
                }
                EntryRun run = rowsOf(merged, 0, merged.size(), 1);
                keys.addAll(run.keys());
                rows.addAll(run.values());
            }
        }
        return Optional.of(new EntryRun(keys, rows, 1));
    }

    private static List<Drawn> listed(List<EntryRun> directory) {
        var blocks = new ArrayList<Drawn>();
        for (EntryRun run : directory) {
            for (int index = 0; index < run.keys().size(); index++) {
                blocks.add(new Drawn(
                        run,
                        index,
                        TableReader.mostRows(run.keys().get(index), run.values().get(index))));
            }
        }
        return blocks;
    }

    private static EntryRun rowsOf(MergedBlock merged, int from, int until, double weight) {
        return new EntryRun(
                IntStream.range(from, until).mapToObj(merged::key).toList(),
                IntStream.range(from, until)
                        .mapToObj(merged::row)
                        .map(SampleAllowance::counted)
                        .toList(),
                weight);
    }
}
