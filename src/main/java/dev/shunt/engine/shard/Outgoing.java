package dev.shunt.engine.shard;

import dev.shunt.engine.exchange.Packer;
import dev.shunt.engine.exchange.Parcel;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.SourceNode.FeedNode;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.store.Feeder;
import dev.shunt.engine.store.Tally;
import dev.shunt.topology.ShardId;
import dev.shunt.value.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** The tallies that a shard's feeds have made. They wait until their store's level, so that all its feeds add up. */
final class Outgoing {
    /**
     * A store's tallies are packed early once there are this many. Rows that spread so widely gain little from meeting
     * here, and a small table stays in the processor's cache and out of the collector's way.
     */
    private static final int MOST_TALLIES = 4096;

    private final Program program;
    private final List<KeyMap<Tally>> talliesByInlet;

    /** How many tallies each inlet had when it was last shipped, so that its table need not grow. */
    private final int[] lastSizes;

    private final ShardId own;
    private final int shardCount;

    /** The tallies for this very shard, by their store's index. Most stores are spread as their sources are. */
    private final Int2ObjectMap<List<Tally>> kept = new Int2ObjectOpenHashMap<>();

    private final Packer[] packersByLevel;
    private final BitSet levels = new BitSet();
    private final ByteWriter scratch = new ByteWriter();

    Outgoing(Program program, ShardId own, int shardCount, int[] lastSizes) {
        this.lastSizes = lastSizes;
        this.own = own;
        this.shardCount = shardCount;
        this.packersByLevel = new Packer[program.levels().size()];
        this.program = program;
        this.talliesByInlet = new ArrayList<>(Collections.nCopies(program.inletCount(), null));
    }

    /** Feeds the rows that are behind the cursor. An update across it becomes an insert or a delete. */
    void feed(FeedNode feed, List<Change> changes, Cursor cursor) {
        Feeder feeder = feed.feeder();
        KeyMap<Tally> tallies = null;
        for (Change change : changes) {
            Change passed = cursor.finished() ? change : behind(change, cursor);
            if (passed != null && passed.affects(feed.mask())) {
                tallies = tallies == null ? talliesOf(feed) : tallies;
                feeder.add(passed.widened(feed.shared()), tallies, scratch);
                if (tallies.values().size() >= MOST_TALLIES) {
                    pack(feed.target(), feed.inlet());
                    tallies = new KeyMap<>(MOST_TALLIES);
                    talliesByInlet.set(feed.inlet(), tallies);
                }
            }
        }
    }

    private static Change behind(Change change, Cursor cursor) {
        boolean before = cursor.passed(change.beforeAt());
        boolean after = cursor.passed(change.afterAt());
        if (before == after) {
            return before ? change : null;
        }
        return before
                ? Change.at(change.beforeAt(), change.before(), null, change.count())
                : Change.at(change.afterAt(), null, change.after(), change.count());
    }

    private KeyMap<Tally> talliesOf(FeedNode feed) {
        if (talliesByInlet.get(feed.inlet()) == null) {
            talliesByInlet.set(feed.inlet(), new KeyMap<>(lastSizes[feed.inlet()]));
            levels.set(feed.target().level());
        }
        return talliesByInlet.get(feed.inlet());
    }

    /** The levels for which there are tallies, or were. */
    BitSet levels() {
        return levels;
    }

    private void pack(StoreNode store, int inlet) {
        KeyMap<Tally> tallies = talliesByInlet.set(inlet, null);
        if (tallies != null) {
            packerFor(store).add(store, inlet, tallies.values());
        }
    }

    private Packer packerFor(StoreNode store) {
        if (packersByLevel[store.level()] == null) {
            packersByLevel[store.level()] = new Packer(shardCount);
        }
        return packersByLevel[store.level()];
    }

    /** For a fill's batches. The caller flushes it. */
    BatchTallies batchTallies(FeedNode feed) {
        levels.set(feed.target().level());
        return new BatchTallies(feed, packerFor(feed.target()));
    }

    /** What shipping held back for a store. The tallies have distinct keys, and none is empty. */
    List<Tally> takeKept(StoreNode store) {
        List<Tally> tallies = kept.remove(store.index());
        return tallies == null ? List.of() : tallies;
    }

    List<Parcel> ship(int level) {
        for (StoreNode store : program.levels().get(level).stores()) {
            KeyMap<Tally> tallies = talliesByInlet.set(store.index(), null);
            if (tallies != null) {
                lastSizes[store.index()] = tallies.values().size();
                kept.put(store.index(), packerFor(store).addForOthers(own.number(), store, tallies.values()));
            }
            if (store instanceof StoreNode.Derived derived) {
                derived.fillInlets().forEach(inlet -> pack(store, inlet.index()));
            }
        }
        Packer packer = packersByLevel[level];
        packersByLevel[level] = null;
        return packer == null ? List.of() : packer.finish();
    }
}
