package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.CommitPoint;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.Stretch;
import java.time.Duration;
import java.util.List;

/** What a coordinator has learnt from its epochs: of the traffic, of writes and of loads. It outlives generations and versions. */
public final class Pace {
    private final TrafficMeter meter;
    private final LoadPace loads;
    private final WriteWindow window;
    private Duration plainEpoch = Duration.ZERO;

    public Pace(LeaderTerm term) {
        Limits limits = term.limits();
        meter = new TrafficMeter(term.loop().now());
        loads = new LoadPace(limits);
        Ledger ledger = term.ledger();
        window = new WriteWindow(limits.epochRows(), ledger.rowPrices());
        CommitPoint committed = ledger.committed();
        window.inherit(
                committed,
                WriteSize.loggedIn(ledger.writes()
                        .portionsAfter(term.state().checkpoint().point())
                        .orElse(List.of())));
    }

    public TrafficMeter meter() {
        return meter;
    }

    public WriteWindow window() {
        return window;
    }

    public LoadPace loads() {
        return loads;
    }

    /** What an epoch of writes has been taking. */
    public Duration plainEpoch() {
        return plainEpoch;
    }

    void observe(Duration took, EpochCost cost, Ledger.Work work) {
        Stretch writes = work.writes();
        if (writes.includesLoad()) {
            loads.observe(
                    cost.without(window.secondsFor(WriteSize.loggedIn(writes.portions()))),
                    writes,
                    work.loadRound().isPresent());
        }
        if (writes.largeLoadRows() == 0) {
            plainEpoch = plainEpoch.plus(took).dividedBy(2);
        }
    }
}
