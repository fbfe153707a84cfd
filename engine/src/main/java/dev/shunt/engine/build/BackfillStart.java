package dev.shunt.engine.build;

import dev.shunt.engine.program.Backfill;

/**
 * A backfill that an epoch starts.
 *
 * @param resumes whether it has ranges saved, and with them a snapshot of its own
 * @param cohort equal for those whose held inputs have stood still since the same epoch
 */
public record BackfillStart(Backfill backfill, boolean resumes, long cohort) {}
