package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.trace.RunStore;
import dev.shunt.work.WorkContext;
import java.util.function.IntFunction;

/**
 * Where one piece of a scan keeps what it finds on its way.
 *
 * @param runs for those that no checkpoint will hold
 * @param bufferBytes what a sort may hold before it spills
 */
record Scratch(RunStore runs, long bufferBytes, WorkContext work) {
    ExternalSort sort(BatchCursor rows, IntFunction<BatchShape> shapeOfWidth) {
        return new ExternalSort(rows, shapeOfWidth, runs, bufferBytes, work);
    }
}
