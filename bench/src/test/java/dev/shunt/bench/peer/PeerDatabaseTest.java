package dev.shunt.bench.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Graph;
import dev.shunt.sql.GraphReader;
import dev.shunt.testing.Postgres;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class PeerDatabaseTest {
    @Test
    void walksAreThoseThatLarkspurDocuments() throws IOException {
        Workload larkspur = Workload.read(Path.of("examples/larkspur"), 0, 1);
        var reader = new GraphReader();
        var sizes = new ArrayList<Integer>();
        Graph live = reader.read(larkspur.graph());
        for (Workload.Change change : larkspur.changes()) {
            Graph next = reader.read(change.graph());
            sizes.add(Walk.naive(live, next).size());
            live = next;
        }
        assertThat(sizes).containsExactly(84, 38, 87, 180, 180, 5, 11, 7, 14, 3, 57, 40, 4, 4);
    }

    @Test
    void contentsDifferByOneValueButNotByOrder() throws IOException, SQLException {
        Workload orders = Workload.read(Path.of("bench/src/test/resources/workloads/orders"), 500, 1);
        try (var peer = new PostgresPeer(Postgres.shared().freshUrl());
                Connection connection = peer.open(0)) {
            new Recomputer(peer, orders).timeChanges();
            ContentDigests before = ContentDigests.read(peer, orders);

            // An updated row moves to the table's end.
            Postgres.execute(connection, "UPDATE orders SET amount = amount WHERE id = 1");
            Postgres.execute(connection, "UPDATE shop_totals SET revenue = revenue + 0.01 WHERE shop = 1");

            assertThat(ContentDigests.read(peer, orders).differencesFrom(before))
                    .singleElement()
                    .asString()
                    .contains("shop_totals");
        }
    }
}
