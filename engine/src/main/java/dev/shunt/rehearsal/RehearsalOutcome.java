package dev.shunt.rehearsal;

/** How a rehearsal ended. */
public sealed interface RehearsalOutcome {
    /**
     * No difference was found.
     *
     * @param views how many the plan could alter
     * @param compared how many of those were compared while they had rows. The others failed on the rows, left SQL a
     *     choice, stayed empty, or were not reached in time
     */
    record Passed(int views, int compared) implements RehearsalOutcome {}

    /**
     * A view gave wrong rows, or the engine could not run the plan.
     *
     * @param reproduction SQL that shows it, for a bug report
     */
    record Failed(String view, String problem, String reproduction) implements RehearsalOutcome {}
}
