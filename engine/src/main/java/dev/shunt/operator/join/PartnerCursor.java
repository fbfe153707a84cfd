package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import java.util.function.Function;

/** One side's rows for some keys, in the order of those. */
interface PartnerCursor {
    /** Null at the end. A batch may be empty. */
    KeyedRows next();

    /** What the cursors that are made from its batches give. A call reads at most one batch. */
    default BatchCursor flatMap(Function<KeyedRows, BatchCursor> expansion) {
        return new BatchCursor() {
            private BatchCursor current = BatchCursor.NONE;

            @Override
            public WeightedBatch next() {
                WeightedBatch result = current.next();
                if (result == null) {
                    KeyedRows partners = PartnerCursor.this.next();
                    if (partners == null) {
                        return null;
                    }
                    current = partners.size() == 0 ? BatchCursor.NONE : expansion.apply(partners);
                    result = current.next();
                }
                return result == null ? WeightedBatch.EMPTY : result;
            }
        };
    }
}
