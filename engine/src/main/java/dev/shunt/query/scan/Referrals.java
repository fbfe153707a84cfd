package dev.shunt.query.scan;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Lists;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A read's way to the facts that have some values of a foreign key, as in {@code WHERE order_id = 7} over parcels joined to
 * their orders. The referrers of that lookup say where on each shard they are.
 */
public record Referrals(Source.LookedUp source, Source.Lookup lookup, List<List<Object>> keys) {
    /** Reads one shard's rows of a flow, or all shards', under a prefix of its store's key. */
    public interface Scanner {
        RowCursor scan(Flow flow, List<Object> prefix);
    }

    /** Empty unless the flow's filter fixes the key of a lookup that has referrers. */
    public static Optional<Referrals> of(Flow flow, java.util.function.Function<StoreId, Store> stores) {
        if (!(flow.source() instanceof Source.LookedUp source)) {
            return Optional.empty();
        }
        return source.lookups().stream()
                .filter(lookup -> lookup.referrers().isPresent())
                .flatMap(lookup ->
                        KeyPrefixes.askedOf(lookup, flow, stores)
                                .map(keys -> new Referrals(source, lookup, keys))
                                .stream())
                .findFirst();
    }

    /** The prefixes of the facts' key on one shard. Empty if a key has so many facts there that they are not listed. */
    public Optional<List<List<Object>>> onShard(Scanner shard, java.util.function.Function<StoreId, Store> stores) {
        List<List<Object>> homes = read(shard, lookup.referrers().orElseThrow(), 0, 1, List.of(), 0);
        return listed(
                homes.stream()
                        .flatMap(home -> keys.stream().map(key -> Lists.concatenate(home, key)))
                        .toList(),
                shard,
                stores,
                Integer.MAX_VALUE);
    }

    /** The same for all shards, if there are no more than so many. The demand says which shards to ask. */
    Optional<List<List<Object>>> onAllShards(
            Scanner all, java.util.function.Function<StoreId, Store> stores, int most) {
        var copy = (Store.Index) stores.apply(lookup.side().store());
        if (copy.inputs().size() != 1 || keys.size() > most) {
            return Optional.empty();
        }
        StoreId demand = ((Source.LookedUp) copy.inputs().getFirst().flow().source())
                .rows()
                .store();
        var asked = new ArrayList<List<Object>>();
        for (List<Object> key : keys) {
            read(all, demand, key.size(), 1, key, most).forEach(home -> asked.add(Lists.concatenate(home, key)));
        }
        return asked.size() > most ? Optional.empty() : listed(asked, all, stores, most);
    }

    /** Referrers show one column after the prefix, which is TRUE in the mark of a key. */
    private Optional<List<List<Object>>> listed(
            List<List<Object>> homesAndKeys,
            Scanner scanner,
            java.util.function.Function<StoreId, Store> stores,
            int most) {
        int width = stores.apply(source.rows().store()).partitionWidth();
        var prefixes = new LinkedHashSet<List<Object>>();
        for (List<Object> key : homesAndKeys) {
            for (List<Object> row : read(scanner, lookup.referrers().orElseThrow(), key.size(), width + 1, key, most)) {
                prefixes.add(row.subList(0, width));
                if (Objects.equals(row.getLast(), true) || prefixes.size() > most) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(List.copyOf(prefixes));
    }

    /** The distinct values of some neighbouring columns, in canonical form. It stops once it has more than {@code most}. */
    private static List<List<Object>> read(
            Scanner scanner, StoreId store, int first, int count, List<Object> prefix, int most) {
        List<Expression> columns = IntStream.range(first, first + count)
                .<Expression>mapToObj(index -> new Expression.Column(index, Type.UNKNOWN))
                .toList();
        var found = new LinkedHashSet<List<Object>>();
        try (RowCursor rows =
                scanner.scan(new Flow(new Source.Stored(store), Expression.TRUE, columns, Expression.ONE), prefix)) {
            for (Object[] row = rows.next(); row != null; row = found.size() > most ? null : rows.next()) {
                found.add(Arrays.stream(row).map(KeyCodec::canonical).toList());
            }
        }
        return List.copyOf(found);
    }
}
