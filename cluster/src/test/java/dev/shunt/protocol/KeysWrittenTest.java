package dev.shunt.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.codec.Codec;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeysWrittenTest {
    @Test
    void aBlockGivesWhatItsChangesDoOneByOne() {
        var random = new Random(1);
        for (int round = 0; round < 500; round++) {
            var block = new ChangeBlock.Builder(random.nextInt(64));
            var expected = new KeysWritten.Builder(Integer.MAX_VALUE);
            for (int left = random.nextInt(20); left > 0; left--) {
                var change = new RowChange(
                        new StoreId(random.nextInt(5) / 4), new byte[random.nextInt(60)], new byte[random.nextInt(3)]);
                random.nextBytes(change.key());
                block.add(change);
                expected.add(change);
            }
            assertThat(Codec.encode(KeysWritten.of(block.build()))).isEqualTo(Codec.encode(expected.build(true)));
        }
    }
}
