package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.planner.Planner;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** What all of one coordinator's admissions plan and estimate with. */
public final class AdmissionMeans {
    final LeaderTerm term;
    final Surveyor surveyor;
    final Plans plans;
    final RequestPlanner requests;
    final Estimator estimator;
    final LateRehearsals rehearsals;
    final Consumer<Dataflow> announce;
    final Executor background;

    /** @param announce is told of a dataflow that is likely to be the next */
    public AdmissionMeans(
            LeaderTerm term,
            Surveyor surveyor,
            Planner planner,
            LateRehearsals rehearsals,
            Consumer<Dataflow> announce,
            Executor background) {
        this.term = term;
        this.surveyor = surveyor;
        this.rehearsals = rehearsals;
        this.announce = announce;
        this.background = background;
        plans = new Plans(term, planner);
        requests = new RequestPlanner(plans::plan);
        estimator = new Estimator(term, surveyor, background);
    }
}
