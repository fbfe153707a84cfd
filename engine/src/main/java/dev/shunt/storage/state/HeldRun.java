package dev.shunt.storage.state;

import dev.shunt.trace.Space;
import dev.shunt.trace.files.SavedRun;

/**
 * A run in one trace of a checkpoint. Forks and snapshots share runs, so one may be held in several places.
 *
 * @param isNew whether the parent checkpoint lacked its file
 */
public record HeldRun(Space space, String part, SavedRun run, boolean isNew) {}
