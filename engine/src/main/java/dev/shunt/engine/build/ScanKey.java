package dev.shunt.engine.build;

import dev.shunt.engine.program.BackfillId;
import java.util.List;

/**
 * Names one scan alike on all nodes of a generation.
 *
 * @param epoch the one that started it. A backfill that has to catch up starts again, from another snapshot
 * @param passes all that share it
 */
public record ScanKey(long epoch, List<Pass> passes) {
    public record Pass(BackfillId backfill, int number) {}
}
