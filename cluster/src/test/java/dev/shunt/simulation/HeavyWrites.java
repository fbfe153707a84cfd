package dev.shunt.simulation;

import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Step;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import java.time.Duration;
import java.util.List;

/** Now and then makes the next write to some live store too much for an epoch, until the cluster has reacted. */
final class HeavyWrites implements Observer {
    private static final Duration LONGEST_GAP = Duration.ofSeconds(8);

    private static final int NONE = -1;

    private final SimulatedCluster cluster;
    private final World world;
    private final boolean inSeries;
    private int overwhelmedSpace = NONE;
    private boolean over;

    /** @param inSeries whether they come often, and mostly go on while their stores catch up */
    HeavyWrites(SimulatedCluster cluster, boolean inSeries) {
        this.inSeries = inSeries;
        this.cluster = cluster;
        world = cluster.world;
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        world.watch(this);
        new Aborts(world);
        world.after(world.upTo(LONGEST_GAP), this::chooseStore);
    }

    void end() {
        over = true;
        overwhelmedSpace = NONE;
    }

    /** A rebuild that was refused while a disk was full is tried again only after a write. */
    void awaitReturnOfAllViews() {
        Duration deadline = world.now().plus(Calm.PATIENCE.multipliedBy(6));
        while (!cluster.log.witness().setAside().all().isEmpty()) {
            world.check(
                    world.now().compareTo(deadline) < 0,
                    "still set aside: %s",
                    cluster.log.witness().setAside());
            world.await("a write", Calm.PATIENCE, cluster.operator.writeSome(cluster.rows));
            world.runFor(Duration.ofSeconds(5));
        }
    }

    @Override
    public boolean overwhelms(StoreId applying) {
        return applying.number() == overwhelmedSpace;
    }

    @Override
    public void committed(Commit commit) {
        if (commit.verdict().applied() && commit.entry().step() instanceof Step.SetAsideStores) {
            world.count("set aside");
            // If it stays, even the replay up to the freeze may fail.
            overwhelmedSpace = world.chance(inSeries ? 0.2 : 0.9) ? NONE : overwhelmedSpace;
        } else if (commit.entry().step() instanceof Step.Publish step) {
            countStates(step.publication().setAside());
        }
    }

    private void countStates(List<SetAside> groups) {
        for (SetAside group : groups) {
            group.round().ifPresent(round -> {
                world.count(
                        round.until().isPresent()
                                ? "behind: a round with an end"
                                : "behind: a round that aims at the log");
                if (round.stores().size() < group.stores().size()) {
                    world.count("behind: above another group");
                }
            });
        }
    }

    private void chooseStore() {
        if (over) {
            return;
        }
        List<Store> derived = cluster.state().journal().live().dataflow().stores().stream()
                .filter(Store.Derived.class::isInstance)
                .toList();
        overwhelmedSpace = derived.isEmpty() ? NONE : world.pick(derived).id().number();
        world.after(world.upTo(LONGEST_GAP.dividedBy(inSeries ? 8 : 1)), this::chooseStore);
    }
}
