package dev.shunt.engine.shard;

import dev.shunt.engine.exchange.Inbox;
import dev.shunt.engine.exchange.Section;
import dev.shunt.engine.exchange.Sums;
import dev.shunt.engine.program.FillInlet;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.store.Tally;
import java.util.List;

/** Finds the tallies that a level's stores apply now: those that arrived, less what is spooled, and what is drained. */
record Intake(Shard shard, FillScans fills, Inbox inbox) {
    List<Tally> take(StoreNode.Derived store) {
        List<Section> direct = inbox.take(store.index());
        if (direct.isEmpty() && store.fillInlets().isEmpty()) {
            return List.of();
        }
        Sums sums = new Sums(store.operator(), tallies(direct));
        direct.forEach(sums::add);
        store.fillInlets().forEach(inlet -> take(store, inlet, sums));
        return sums.tallies();
    }

    /** All shards scan at one pace, so this one's own cursor tells well enough when the others will have finished. */
    private void take(StoreNode.Derived store, FillInlet inlet, Sums sums) {
        List<Section> arrived = inbox.take(inlet.index());
        Spool spool = shard.spool(store, inlet);
        boolean scanning = !shard.cursors.of(inlet.fill()).finished();
        if (spool.isEmpty() && !(scanning && Spool.isWorthStarting(tallies(arrived)))) {
            arrived.forEach(sums::add);
            return;
        }
        spool.append(arrived);
        if (!scanning) {
            long arrivedBytes = arrived.stream().mapToLong(Section::length).sum();
            fills.spend(inlet.fill(), budget -> spool.drain(sums, budget, arrivedBytes));
        }
    }

    private static int tallies(List<Section> sections) {
        return sections.stream().mapToInt(Section::tallies).sum();
    }
}
