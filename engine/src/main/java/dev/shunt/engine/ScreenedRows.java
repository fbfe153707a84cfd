package dev.shunt.engine;

import dev.shunt.expression.Expression;
import dev.shunt.value.RowCursor;
import dev.shunt.value.vector.Vector;
import java.util.List;

/** Rows that come in batches. Their reader may deal with most of a batch by column, and then pulls only the rest. */
public interface ScreenedRows extends RowCursor {
    /** It may be shown any of the batches, or none. */
    interface Screen {
        /** What it needs of each row. None may be able to fail. */
        List<Expression> values();

        /** Gives the rows that are still to be pulled, in ascending order. Each of those that it is shown counts once. */
        int[] pass(Vector[] values, int size);
    }

    /** Before the first row is pulled. */
    void screenWith(Screen screen);
}
