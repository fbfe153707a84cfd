package dev.shunt.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.Sizes;
import dev.shunt.engine.exchange.Parcel;
import dev.shunt.engine.exchange.Round;
import dev.shunt.engine.exchange.Shipment;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forty nodes, whose messages come in any order, and some twice. */
class ExchangeTest {
    private static final int NODES = 40;
    private static final int ROUNDS = 6;

    private final List<NodeId> leaders =
            IntStream.range(0, NODES).mapToObj(NodeId::new).toList();
    private final List<Exchange> exchanges = new ArrayList<>();
    private final List<Runnable> events = new ArrayList<>();
    private final Random random = new Random(1);
    private int messages;

    @Test
    void aQuietRoundTakesTwoMessagesForEachNode() {
        trade(0);

        assertThat(messages).isEqualTo(ROUNDS * 2 * (NODES - 1));
    }

    @Test
    void aFullRoundNeedsNoHub() {
        trade(1);

        assertThat(messages).isEqualTo(ROUNDS * NODES * (NODES - 1));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.01, 0.2, 0.45, 0.55})
    void noRoundEndsBeforeAllItsParcelsHaveCome(double share) {
        trade(share);

        assertThat(messages).isLessThan(ROUNDS * NODES * (NODES - 1));
    }

    /** @param share of the pairs of nodes that have a parcel */
    private void trade(double share) {
        var sends = new boolean[ROUNDS][NODES * NODES];
        for (boolean[] round : sends) {
            for (int pair = 0; pair < round.length; pair++) {
                round[pair] = random.nextDouble() < share;
            }
        }
        var ends = new ArrayList<CompletableFuture<Void>>();
        for (NodeId self : leaders) {
            exchanges.add(new Exchange(
                    self,
                    leaders,
                    (to, message) -> {
                        messages++;
                        for (int copies = 1 + random.nextInt(2); copies > 0; copies--) {
                            events.add(() -> exchanges.get(to.number()).receive(self, message));
                        }
                    },
                    Sizes.STANDARD));
            events.add(() -> ends.add(roundsFrom(0, self.number(), sends)));
        }
        while (!events.isEmpty()) {
            events.remove(random.nextInt(events.size())).run();
        }
        assertThat(ends).hasSize(NODES).allSatisfy(end -> assertThat(end).isCompleted());
    }

    /** A parcel's inlet is its sender. In each round another node knows of the earliest work. */
    private CompletableFuture<Void> roundsFrom(int level, int self, boolean[][] sends) {
        if (level == ROUNDS) {
            return CompletableFuture.completedFuture(null);
        }
        List<Parcel> parcels = IntStream.range(0, NODES)
                .filter(to -> sends[level][self * NODES + to])
                .<Parcel>mapToObj(to -> new Parcel.Packed(self, new int[] {to}, new int[] {1}, new byte[1]))
                .toList();
        return exchanges
                .get(self)
                .trade(new Round(1, level), new Shipment(parcels, self == 3 * level ? level : Shipment.IDLE))
                .thenCompose(arrived -> {
                    assertThat(arrived.busyLevel()).isEqualTo(level);
                    assertThat(arrived.parcels().stream()
                                    .mapToInt(Parcel::inlet)
                                    .sorted()
                                    .toArray())
                            .isEqualTo(IntStream.range(0, NODES)
                                    .filter(from -> sends[level][from * NODES + self])
                                    .toArray());
                    return roundsFrom(level + 1, self, sends);
                });
    }
}
