package dev.shunt.query;

import dev.shunt.algebra.Relation;
import dev.shunt.database.ShardWork;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.query.spill.Spill;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** A part of a query that starts at the shards: a fragment, or an aggregate or a LIMIT over one. */
record ShardPart(Fragment fragment, Optional<SplitQuery> split) {
    static Optional<ShardPart> of(Relation relation, IndexChoice indexes) {
        return SplitQuery.of(relation, indexes)
                .map(split -> new ShardPart(split.fragment(), Optional.of(split)))
                .or(() -> indexes.fragmentOf(relation, List.of())
                        .map(fragment -> new ShardPart(fragment, Optional.empty())));
    }

    /** What gives its rows, from the fragment's read or one like it. It does not keep that read's snapshot alive. */
    Function<ShardRead, RowCursor> opener(MemoryAllowance memory, Optional<Spill> spill) {
        if (split.isEmpty()) {
            Relation steps = fragment.steps();
            return read -> OperatorBuilder.over(read, steps, memory, spill);
        }
        ShardWork work = split.get().work();
        Relation finish = split.get().finish();
        Optional<FairShare> guess = split.get().guess();
        return read -> {
            Supplier<RowCursor> whole = () -> OperatorBuilder.over(reduced(read, work, memory), finish, memory, spill);
            return guess.map(share -> share.rows(reduced(read, share.work(), memory), whole, memory))
                    .orElseGet(whole);
        };
    }

    /** Whether the shards' rows are taken to come sorted. */
    boolean usesKeyOrder() {
        return split.filter(query -> query.work().sortedKeys() > 0).isPresent();
    }

    /** Where the shards cannot do the work, it is done here, on rows that come in no order. */
    private static RowCursor reduced(ShardRead read, ShardWork work, MemoryAllowance memory) {
        return read.reducedBy(work, rows -> OperatorBuilder.partial(rows, work.steps(), 0, memory));
    }
}
