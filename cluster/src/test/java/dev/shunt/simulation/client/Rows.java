package dev.shunt.simulation.client;

import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.World;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws rows. There are few keys, so that writes keep meeting each other and the scans' cursors. */
public final class Rows {
    private static final int CUSTOMERS = 8;

    private final World world;
    private final int orders;
    private boolean drawsMisfits;

    public Rows(World world, int orders) {
        this.world = world;
        this.orders = orders;
    }

    /** From now on some regions are too large for {@link dev.shunt.simulation.model.Feature#SMALL_REGIONS}, while that is not live. */
    public void alsoDrawMisfits() {
        drawsMisfits = true;
    }

    /** It includes the one order of no amount, which nothing ever changes. */
    List<Put> firstLoad(long version) {
        var puts = new ArrayList<>(List.of(new Put("orders", 0, List.of(0, 0, 0), version)));
        IntStream.range(0, CUSTOMERS).forEach(id -> puts.add(customer(id, version)));
        IntStream.rangeClosed(1, orders).forEach(id -> puts.add(order(id, version)));
        return puts;
    }

    List<Put> transaction(Client.Reading basis) {
        return Stream.generate(() -> change(basis)).limit(world.between(1, 6)).toList();
    }

    /** Only one of them has orders, so that most other writes can go on beside them. */
    List<Put> manyCustomers(Client.Reading basis) {
        return IntStream.range(CUSTOMERS - 1, CUSTOMERS + world.between(5, 15))
                .mapToObj(id -> customer(id, basis.publication().version()))
                .toList();
    }

    /** None is deleted, and a key may come twice. */
    List<Put> manyRows(Client.Reading basis) {
        return Stream.generate(() -> change(basis))
                .filter(put -> !put.values().isEmpty())
                .limit(world.between(5, 15))
                .toList();
    }

    List<Put> increment(Client.Reading basis) {
        int id = world.between(1, 2);
        int seen = basis.rows().get("counters").stream()
                .filter(row -> row.getFirst() == id)
                .mapToInt(List::getLast)
                .sum();
        return List.of(
                new Put("counters", id, List.of(seen + 1), basis.publication().version()), change(basis));
    }

    private Put change(Client.Reading basis) {
        long version = basis.publication().version();
        Put put;
        if (basis.catalog().tables().containsKey("notes") && world.chance(0.3)) {
            put = new Put("notes", world.between(1, 8), List.of(world.between(1, 3)), version);
        } else if (drawsMisfits && world.chance(0.2)) {
            Type region = basis.catalog()
                    .tables()
                    .get("customers")
                    .definition()
                    .columns()
                    .getLast()
                    .type();
            put = new Put(
                    "customers",
                    1,
                    List.of(region.equals(Type.INT) && world.chance(0.3) ? Short.MAX_VALUE + 1 : 1),
                    version);
        } else if (world.chance(0.2)) {
            put = customer(world.between(0, CUSTOMERS - 1), version);
        } else {
            put = order(world.between(1, orders + orders / 4), version);
        }
        return world.chance(0.2) ? new Put(put.table(), put.id(), List.of(), version) : put;
    }

    private Put customer(int id, long version) {
        return new Put("customers", id, List.of(world.between(1, 3)), version);
    }

    private Put order(int id, long version) {
        return new Put(
                "orders", id, List.of(world.between(0, CUSTOMERS), world.between(1, 99), world.between(1, 9)), version);
    }
}
