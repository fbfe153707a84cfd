package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Accounts are updated 50,000 times a second, and each has hundreds of orders. By the count, that is many times too much for the cluster.
 * But the column that changes is not the one that the view reads, and the cluster is measured to keep up.
 */
class ReplacedUpkeepTest {
    private static final String GRAPH = """
            CREATE TABLE accounts (id BIGINT PRIMARY KEY, tier BIGINT NOT NULL, balance BIGINT NOT NULL);
            CREATE TABLE orders (id BIGINT PRIMARY KEY, sender BIGINT NOT NULL, payer BIGINT NOT NULL, amount BIGINT NOT NULL);
            CREATE VIEW v AS SELECT a.tier, o.amount, count(*) FROM orders o JOIN accounts a ON a.id = o.%s GROUP BY 1, 2;
            """;

    private final EstimateRig rig = new EstimateRig(GRAPH.formatted("sender"));

    @BeforeEach
    void load() {
        rig.load("accounts", 40, id -> new Object[] {id, id % 3, 0L});
        rig.load("orders", 20_000, id -> new Object[] {id, id % 40, (id % 50 == 0 ? id + 1 : id) % 40, id});
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void anEditThatCostsWhatItReplacesIsAdmitted() {
        assertThat(objectionsTo(GRAPH.formatted("payer"))).isEmpty();
    }

    @Test
    void oneThatBringsFarMoreWorkWithItIsRefused() {
        String pairs = """
                CREATE VIEW pairs AS SELECT a.balance, o.id, count(*) FROM orders o JOIN accounts a ON a.id % 4 = o.payer % 4 GROUP BY 1, 2;""";

        assertThat(Judge.explain(objectionsTo(GRAPH.formatted("payer") + pairs), List.of()))
                .contains("could not keep the new graph fresh", "clients send 50,000.");
    }

    @Test
    void theRateThatARefusalNamesIsTheMostThatIsAdmitted() {
        rig.migrate(rig.plan(GRAPH.substring(0, GRAPH.indexOf("CREATE VIEW"))));
        String graph = GRAPH.formatted("payer");
        String refusal = Judge.explain(objectionsTo(graph, 50_000, 0.05), List.of());
        double named = Double.parseDouble(
                refusal.replaceAll("(?s).*take in ([0-9,]+) changes.*", "$1").replace(",", ""));

        assertThat(objectionsTo(graph, 0.95 * named, 0.05)).isEmpty();
        assertThat(objectionsTo(graph, 1.05 * named, 0.05)).isNotEmpty();
    }

    private List<Judge.Objection> objectionsTo(String graph) {
        return objectionsTo(graph, 50_000, 0.7);
    }

    /** An update writes two entries. */
    private List<Judge.Objection> objectionsTo(String graph, double updates, double load) {
        StoreId accounts = rig.live().catalog().tables().get("accounts").store().id();
        var traffic = new Observations.Traffic(load, load, Map.of(accounts, 2 * updates), updates);
        return Judge.objections(
                rig.forecast(rig.plan(graph), traffic, Budget.UNLIMITED), Budget.UNLIMITED, Long.MAX_VALUE);
    }
}
