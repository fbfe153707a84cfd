package dev.shunt.engine.shard;

import dev.shunt.engine.exchange.Inbox;
import dev.shunt.engine.exchange.Section;
import dev.shunt.engine.exchange.Sums;
import dev.shunt.engine.program.FillInlet;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.store.PartialAggregate;
import java.util.List;
import java.util.Optional;

/** Finds the partial aggregates that a level's stores apply now: those that arrived, less what is spooled, and what is drained. */
record Intake(Shard shard, FillScans fills, Inbox inbox, Outgoing outgoing, boolean fillingAbove) {
    List<PartialAggregate> take(StoreNode.Derived store) {
        List<Section> direct = inbox.take(store.index());
        List<PartialAggregate> kept = outgoing.takeKept(store);
        if (direct.isEmpty() && store.fillInlets().isEmpty()) {
            return kept;
        }
        Sums sums = new Sums(store.operator(), kept.size() + partials(direct));
        sums.startWith(kept);
        direct.forEach(sums::add);
        store.fillInlets().forEach(inlet -> take(store, inlet, sums));
        return sums.partials();
    }

    private void take(StoreNode.Derived store, FillInlet inlet, Sums sums) {
        List<Section> arrived = inbox.take(inlet.index());
        Spool spool = shard.spool(store, inlet);
        boolean scanning = isScanning(store, inlet);
        boolean tooMany = fills.outran(inlet.fill(), partials(arrived));
        if (spool.isEmpty() && !((scanning || tooMany) && Spool.isWorthStarting(partials(arrived)))) {
            arrived.forEach(sums::add);
            return;
        }
        spool.append(arrived, scanning ? Optional.of(store.operator()) : Optional.empty());
        if (!scanning) {
            long freeBytes =
                    tooMany ? 0 : arrived.stream().mapToLong(Section::length).sum();
            fills.spend(inlet.fill(), budget -> spool.drain(sums, budget, fills.bulk(), freeBytes));
        }
    }

    /**
     * All shards scan at one pace, so this one's own cursor tells well enough when the others will have finished. A
     * fork waits for them all, as a partial aggregate that comes late has missed the one that it cancels.
     */
    private boolean isScanning(StoreNode.Derived store, FillInlet inlet) {
        return store.store().forkOf().isPresent()
                ? fillingAbove
                : !shard.cursors.of(inlet.fill()).finished();
    }

    private static int partials(List<Section> sections) {
        return sections.stream().mapToInt(Section::partials).sum();
    }
}
