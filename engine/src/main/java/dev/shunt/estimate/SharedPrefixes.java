package dev.shunt.estimate;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.PackedSize;
import dev.shunt.expression.Expression;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which texts will be stored without the start that their samples share, as URLs do. Only those that a scan passes on are, and a
 * single exception in a block of thousands spoils it. No sample would show that, but the size of the store that has them now does.
 */
final class SharedPrefixes {
    /** A store may be so much larger than its packed sample for other reasons. */
    private static final double TOLERANCE = 1.3;

    private final Scope scope;
    private final ExpectedContents contents;
    private final Map<StoreId, Boolean> known = new HashMap<>();

    SharedPrefixes(Scope scope, ExpectedContents contents) {
        this.scope = scope;
        this.contents = contents;
    }

    /** {@code stored} is a formula over the rows that the input gives. */
    boolean holdFor(StoreInput input, Expression stored) {
        return stored instanceof Expression.Column fed
                && fed.type().kind().textual()
                && input.flow().columns().get(fed.index()) instanceof Expression.Column
                && holdIn(input.flow().source());
    }

    private boolean holdIn(Source source) {
        return switch (source) {
            case Source.Stored(StoreId store) -> holdIn(store);
            case Source.LookedUp lookedUp ->
                lookedUp.sides().stream()
                        .allMatch(side -> side.columns().stream()
                                .filter(column -> column.type().kind().textual())
                                .allMatch(text -> text instanceof Expression.Column && holdIn(side.store())));
            case Source.Unit _, Source.FedValues _, Source.Joined _ -> false;
        };
    }

    private boolean holdIn(StoreId store) {
        if (!known.containsKey(store)) {
            known.put(
                    store,
                    scope.holderOf(store).isPresent()
                            ? contents.storedRowBytes(store) <= TOLERANCE * PackedSize.ofWholeRow(contents.of(store))
                            : scope.added().getOrDefault(store, List.of()).stream()
                                    .allMatch(input -> holdIn(input.flow().source())));
        }
        return known.get(store);
    }
}
