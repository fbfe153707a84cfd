package dev.shunt.engine.shard;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.exchange.Packer;
import dev.shunt.engine.program.SourceNode.FeedNode;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.store.Tally;
import dev.shunt.engine.store.TallySink;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.function.Function;

/**
 * Takes what one feed makes of a table's batches in one epoch. It adds rows up for as long as they meet often enough,
 * and from then on packs each as it comes, which needs no object.
 */
final class BatchTallies implements TallySink {
    /** The most entries that are added up at a time. */
    private static final int MOST_TALLIES = 1 << 15;

    private static final int FEWEST_TALLIES_JUDGED = 1 << 11;

    private static final int BYTES_FOR_A_ROW = 64;

    private final FeedNode feed;
    private final Packer packer;
    private final Function<byte[], Tally> newTally;

    /** Null once rows are packed singly. */
    private KeyMap<Tally> tallies = new KeyMap<>();

    private long rowsAdded;
    private long entriesMade;
    private long bytesMade;

    BatchTallies(FeedNode feed, Packer packer) {
        this.feed = feed;
        this.packer = packer;
        this.newTally = feed.target().operator()::newTally;
    }

    @Override
    public void add(ByteWriter tally, int keyLength) {
        if (tallies == null) {
            entriesMade++;
            bytesMade += tally.size();
            packer.add(feed.inlet(), feed.target().store(), tally, keyLength);
            return;
        }
        int before = tallies.values().size();
        tallies.computeIfAbsent(tally.array(), 0, keyLength, newTally)
                .addFrom(new ByteReader(tally.array(), keyLength));
        rowsAdded++;
        long entries = tallies.values().size();
        entriesMade += entries - before;
        // An extreme keeps every value that it is given, so a row that meets another may still take room.
        bytesMade += tally.size() - (entries == before ? keyLength : 0);
        if (entries >= FEWEST_TALLIES_JUDGED) {
            // Of n rows drawn from g entries, about n * n / 2g meet an earlier one. So this says that g is too large.
            boolean scattered = entries * entries > 2 * (rowsAdded - entries) * MOST_TALLIES;
            if (scattered || entries == MOST_TALLIES) {
                flush();
                tallies = scattered ? null : tallies;
            }
        }
    }

    /** What it was given counts for so many rows of a budget. Groups take their tallies later, from a spool. */
    long charge() {
        return feed.target().store() instanceof Store.Groups ? bytesMade / BYTES_FOR_A_ROW : entriesMade;
    }

    void flush() {
        if (tallies != null) {
            packer.add(feed.target(), feed.inlet(), tallies.values());
            tallies = new KeyMap<>();
            rowsAdded = 0;
        }
    }
}
