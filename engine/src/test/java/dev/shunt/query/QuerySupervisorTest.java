package dev.shunt.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.builtin.Jsons;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.JsonText;
import dev.shunt.value.Jsonb;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Supervision;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuerySupervisorTest {
    private static final byte[] STORED =
            RowCodec.encode(new Object[] {JsonText.parse("[" + "{\"a\": 1},".repeat(50_000) + "1]")});

    @Test
    void aDocumentsPartsCountWhileItsQueryWaits() {
        assertThat(bytesCountedAtEachWait(new MemoryAllowance(1L << 30)))
                .isNotEmpty()
                .allMatch(bytes -> bytes > 10L * STORED.length);
    }

    @Test
    void withoutRoomForThemItEndsItsRowFirst() {
        assertThat(bytesCountedAtEachWait(new MemoryAllowance(STORED.length))).isEmpty();
    }

    private static List<Long> bytesCountedAtEachWait(MemoryAllowance memory) {
        var counted = new ArrayList<Long>();
        var document = (Jsonb) RowCodec.decode(STORED)[0];
        Jsonb wanted = JsonText.parse("[{\"a\": 2}]");

        boolean found = Supervision.call(
                new QuerySupervisor(memory, () -> counted.add(memory.usedBytes())),
                () -> Jsons.contains(document, wanted));

        assertThat(found).isFalse();
        assertThat(memory.usedBytes()).isZero();
        return counted;
    }
}
