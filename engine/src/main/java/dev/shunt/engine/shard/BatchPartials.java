package dev.shunt.engine.shard;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.exchange.Packer;
import dev.shunt.engine.program.SourceNode.InputNode;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.store.PartialAggregate;
import dev.shunt.engine.store.PartialSink;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.function.Function;

/**
 * Takes what one input makes of a table's batches in one epoch. It adds rows up for as long as they meet often enough,
 * and from then on packs each as it comes, which needs no object.
 */
final class BatchPartials implements PartialSink {
    /** The most entries that are added up at a time. */
    private static final int MOST_PARTIALS = 1 << 15;

    private static final int FEWEST_PARTIALS_JUDGED = 1 << 11;

    private static final int BYTES_FOR_A_ROW = 64;

    private final InputNode input;
    private final Packer packer;
    private final Function<byte[], PartialAggregate> newPartial;

    /** Null once rows are packed singly. */
    private KeyMap<PartialAggregate> partials = new KeyMap<>();

    private long rowsAdded;
    private long entriesMade;
    private long bytesMade;

    BatchPartials(InputNode input, Packer packer) {
        this.input = input;
        this.packer = packer;
        this.newPartial = input.target().operator()::newPartial;
    }

    @Override
    public void add(ByteWriter partial, int keyLength) {
        if (partials == null) {
            entriesMade++;
            bytesMade += partial.size();
            packer.add(input.inlet(), input.target().store(), partial, keyLength);
            return;
        }
        int before = partials.values().size();
        partials.computeIfAbsent(partial.array(), 0, keyLength, newPartial)
                .addFrom(new ByteReader(partial.array(), keyLength));
        rowsAdded++;
        long entries = partials.values().size();
        entriesMade += entries - before;
        // An extreme keeps every value that it is given, so a row that meets another may still take room.
        bytesMade += partial.size() - (entries == before ? keyLength : 0);
        if (entries >= FEWEST_PARTIALS_JUDGED) {
            // Of n rows drawn from g entries, about n * n / 2g meet an earlier one. So this says that g is too large.
            boolean scattered = entries * entries > 2 * (rowsAdded - entries) * MOST_PARTIALS;
            if (scattered || entries == MOST_PARTIALS) {
                flush();
                partials = scattered ? null : partials;
            }
        }
    }

    /** What it was given counts for so many rows of a budget. Groups take their partial aggregates later, from a spool. */
    long charge() {
        return input.target().store() instanceof Store.Groups ? bytesMade / BYTES_FOR_A_ROW : entriesMade;
    }

    void flush() {
        if (partials != null) {
            packer.add(input.target(), input.inlet(), partials.values());
            partials = new KeyMap<>();
            rowsAdded = 0;
        }
    }
}
