package dev.shunt.query.spill;

import dev.shunt.value.RowCursor;
import java.util.List;

/**
 * Where operators put what they may not hold.
 *
 * @param heldRows how many rows or keys one operator may hold
 */
public record Spill(SpillSpace space, int heldRows) {
    public RowCursor run(KeyedOperator operator, List<RowCursor> inputs) {
        return new SpillingCursor(this, operator, inputs, 0);
    }
}
