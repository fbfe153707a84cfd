package dev.shunt.planner;

import dev.shunt.admin.PlanOptions;
import dev.shunt.algebra.SourceFile;
import java.util.List;

/** Plans changes to the graph. A plan depends only on the arguments. */
public final class Planner {
    /**
     * @throws dev.shunt.value.SqlException if the sources are not a valid graph
     * @throws Refusal if the change would lose data or cannot be made safely
     */
    public Plan plan(GraphVersion live, List<SourceFile> desired, PlanOptions options, int firstFreeNumber) {
        throw new UnsupportedOperationException();
    }
}
