package dev.shunt.coordinator.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToCoordinator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BacklogIndexTest {
    @Test
    void itGivesEachKeysLastChangeAfterAPointThatMovesEitherWay() {
        var random = new Random(1);
        var index = new BacklogIndex();
        var log = new ArrayList<ChangeBlock>();
        for (int step = 0; step < 400; step++) {
            var block = new ChangeBlock.Builder();
            for (int left = random.nextInt(1_000); left > 0; left--) {
                block.add(new RowChange(
                        new StoreId(random.nextInt(2)), bytes(random.nextInt(5_000)), bytes(random.nextInt())));
            }
            log.add(block.build());
            int from = Math.max(0, log.size() - (step % 150 == 149 ? 140 : 80));
            index.startAfter(new CommitPoint(from));
            log.stream().skip(index.end().position()).forEach(next -> index.add(new Portion(next, List.of())));

            var wanted = RowChange.delete(new StoreId(random.nextInt(2)), bytes(random.nextInt(5_000)));
            var all = new ArrayList<RowChange>();
            log.subList(from, log.size()).forEach(next -> next.forEach(all::add));
            List<RowChange> found =
                    index
                            .changesOf(List.of(ToCoordinator.HashedKeys.of(wanted.table(), List.of(wanted.key()))))
                            .stream()
                            .map(change -> change.change().toChange())
                            .toList();
            assertThat(lastRow(wanted, found)).isEqualTo(lastRow(wanted, all));
        }
    }

    private static Optional<ByteBuffer> lastRow(RowChange wanted, List<RowChange> changes) {
        return changes.reversed().stream()
                .filter(change -> change.table().equals(wanted.table()) && Arrays.equals(change.key(), wanted.key()))
                .findFirst()
                .map(change -> ByteBuffer.wrap(change.row()));
    }

    private static byte[] bytes(int number) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }
}
