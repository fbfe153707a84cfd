package dev.shunt.ledger;

import dev.shunt.database.SourceOffset;
import dev.shunt.transport.Endpoint;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;

/**
 * A new cluster may begin with an import. {@link Step.BeginImport} gives it all but its rows, those come as ordinary writes,
 * and {@link Step.EndImport} opens it. Until then it serves no client, and runs no migration or source. The importer notes
 * how far it has come in source offsets, which also fence an earlier importer.
 */
public interface Import {
    Endpoint<Void, Progress> PROGRESS = new Endpoint<>("import_progress", Void.class, Progress.class);

    /** Logs one of the two steps, which is void if it has been taken before. */
    Endpoint<Request, Verdict> STEP = new Endpoint<>("import_step", Request.class, Verdict.class);

    enum Stage {
        /** Also that of a cluster which has none. */
        AWAITED,
        RUNNING,
        OVER
    }

    record Request(Step step) {}

    /**
     * @param isSaved whether a recorded checkpoint holds all that has been written
     * @param version the number of the imported version, if {@link Step.BeginImport} may be taken again with a later one.
     *     Release 0.4 imported a graph without views under too low a number, and with no table that could be read
     */
    record Progress(
            Stage stage,
            List<SourceOffset> offsets,
            boolean isSaved,
            @Since(5) Optional<Long> version) {
        public boolean isCorrectedBy(Step.BeginImport step) {
            return stage == Stage.RUNNING
                    && version.filter(number -> number < step.journal().live().number())
                            .isPresent();
        }
    }
}
