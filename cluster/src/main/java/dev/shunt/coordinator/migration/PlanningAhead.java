package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.planner.GraphVersion;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does between migrations what would otherwise delay the next plan. */
public final class PlanningAhead {
    private static final Logger LOG = LoggerFactory.getLogger(PlanningAhead.class);

    /** So that the command which made the version has ended. */
    private static final Duration PAUSE_BEFORE_PREPARING = Duration.ofMillis(200);

    /** So that a new coordinator has first recovered. */
    private static final Duration PAUSE_BEFORE_WARMING_UP = Duration.ofSeconds(3);

    private final LeaderTerm term;
    private final AdmissionMeans means;
    private final WarmUp warmUp;
    private long preparedFor;

    public PlanningAhead(AdmissionMeans means) {
        this.means = means;
        term = means.term;
        warmUp = new WarmUp(term, means.plans.planner(), means.estimator::glance);
    }

    /** Has a version that has just gone live, or that a new coordinator finds, parsed before anybody edits it. */
    public void review() {
        GraphVersion live = term.state().journal().live();
        if (live.number() != preparedFor) {
            preparedFor = live.number();
            term.loop().schedule(PAUSE_BEFORE_PREPARING, () -> {
                if (preparedFor == live.number() && !term.hasEnded()) {
                    means.background.execute(() -> prepareFor(live));
                    term.loop().schedule(PAUSE_BEFORE_WARMING_UP, () -> {
                        if (preparedFor == live.number() && !term.hasEnded()) {
                            warmUp.beginIfDue(term.state().journal());
                        }
                    });
                }
            });
        }
    }

    private void prepareFor(GraphVersion live) {
        try {
            means.requests.prepareFor(live);
            means.plans.planner().prepareFor(live);
        } catch (RuntimeException failure) {
            LOG.debug("could not prepare for the next plan", failure);
        }
    }

    /** A real plan is about to be made. */
    void giveWay() {
        warmUp.stop();
    }
}
