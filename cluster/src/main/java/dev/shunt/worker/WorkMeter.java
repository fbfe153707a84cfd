package dev.shunt.worker;

import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.EpochWork;
import java.util.concurrent.Executor;

/** Measures a node's work on one epoch after another. */
public interface WorkMeter {
    /** Gives an executor whose tasks count. */
    Executor counting(Executor threads);

    /** The work since the last {@link #reset}, with that of the tasks which are still running. */
    EpochWork read(EpochId epoch);

    void reset();
}
