package dev.shunt.engine.shard;

import dev.shunt.engine.exchange.Packer;
import dev.shunt.engine.exchange.Parcel;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.SourceNode.InputNode;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.store.CompiledInput;
import dev.shunt.engine.store.PartialAggregate;
import dev.shunt.topology.ShardId;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongValues;
import dev.shunt.value.Supervision;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** The partial aggregates that a shard's inputs have made. They wait until their store's level, so that all its inputs add up. */
final class Outgoing {
    /**
     * A store's partial aggregates are packed early once there are this many. Rows that spread so widely gain little from meeting
     * here, and a small table stays in the processor's cache and out of the collector's way.
     */
    private static final int MOST_PARTIALS = 4096;

    private static final int MOST_UNCOUNTED_BYTES = 1 << 20;

    private final Program program;
    private final List<KeyMap<PartialAggregate>> partialsByInlet;

    /** How many partial aggregates each inlet had when it was last shipped, so that its table need not grow. */
    private final int[] lastSizes;

    private final ShardId own;
    private final int shardCount;
    private final int mostPartials;

    /** The partial aggregates for this very shard, by their store's index. Most stores are spread as their sources are. */
    private final Int2ObjectMap<List<PartialAggregate>> kept = new Int2ObjectOpenHashMap<>();

    private final Packer[] packersByLevel;
    private final BitSet levels = new BitSet();
    private final ByteWriter scratch = new ByteWriter();

    Outgoing(Program program, ShardId own, int shardCount, int[] lastSizes) {
        this.lastSizes = lastSizes;
        this.own = own;
        this.shardCount = shardCount;
        this.packersByLevel = new Packer[program.levels().size()];
        this.program = program;
        this.mostPartials = Math.min(MOST_PARTIALS, program.sizes().bufferRows());
        this.partialsByInlet = new ArrayList<>(Collections.nCopies(program.inletCount(), null));
    }

    void add(InputNode input, List<Change> changes) {
        int fed = 0;
        int made = 0;
        long keyBytes = 0;
        CompiledInput compiledInput = input.compiledInput();
        KeyMap<PartialAggregate> partials = null;
        for (Change change : changes) {
            if (change.affects(input.mask())) {
                partials = partials == null ? partialsOf(input) : partials;
                List<PartialAggregate> values = partials.values();
                int known = values.size();
                Supervision.nextRow();
                compiledInput.add(change.widened(input.shared()), partials, scratch);
                change.forgetLongSharedValues();
                fed++;
                for (; known < values.size(); known++, made++) {
                    keyBytes += values.get(known).key().length;
                    // Once more for the parcel that it will be packed into.
                    EpochGuard.keep(LongValues.beyondOrdinary(values.get(known).key().length));
                }
                if (keyBytes > MOST_UNCOUNTED_BYTES) {
                    EpochGuard.countEntries(0, keyBytes);
                    keyBytes = 0;
                }
                if (partials.values().size() >= mostPartials) {
                    pack(input.target(), input.inlet());
                    partials = new KeyMap<>(mostPartials);
                    partialsByInlet.set(input.inlet(), partials);
                }
            }
        }
        EpochGuard.countRows(fed);
        EpochGuard.countEntries(made, keyBytes);
    }

    private KeyMap<PartialAggregate> partialsOf(InputNode input) {
        if (partialsByInlet.get(input.inlet()) == null) {
            partialsByInlet.set(input.inlet(), new KeyMap<>(lastSizes[input.inlet()]));
            levels.set(input.target().level());
        }
        return partialsByInlet.get(input.inlet());
    }

    /** The levels for which there are partial aggregates, or were. */
    BitSet levels() {
        return levels;
    }

    private void pack(StoreNode store, int inlet) {
        KeyMap<PartialAggregate> partials = partialsByInlet.set(inlet, null);
        if (partials != null) {
            packerFor(store).add(store, inlet, partials.values());
        }
    }

    private Packer packerFor(StoreNode store) {
        if (packersByLevel[store.level()] == null) {
            packersByLevel[store.level()] = new Packer(shardCount);
        }
        return packersByLevel[store.level()];
    }

    /** What shipping held back for a store. The partial aggregates have distinct keys, and none is empty. */
    List<PartialAggregate> takeKept(StoreNode store) {
        List<PartialAggregate> partials = kept.remove(store.index());
        return partials == null ? List.of() : partials;
    }

    List<Parcel> ship(int level) {
        for (StoreNode store : program.levels().get(level).stores()) {
            KeyMap<PartialAggregate> partials = partialsByInlet.set(store.index(), null);
            if (partials != null) {
                lastSizes[store.index()] = partials.values().size();
                kept.put(store.index(), packerFor(store).addForOthers(own.number(), store, partials.values()));
            }
        }
        for (Backfill backfill : program.backfills()) {
            if (backfill.target().level() == level) {
                pack(backfill.target(), backfill.inlet());
            }
        }
        Packer packer = packersByLevel[level];
        packersByLevel[level] = null;
        return packer == null ? List.of() : packer.finish();
    }
}
