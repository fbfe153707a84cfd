package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SortKeyTest {
    @Test
    void isOrderedAsTheBytesAre() {
        var random = new Random(1);
        for (LongForm form :
                List.of(LongForm.INTEGER, LongForm.BOOLEAN, LongForm.DATE, LongForm.TIMESTAMP, LongForm.numeric(2))) {
            List<Long> keys = random.longs(20_000)
                    .map(bits -> form == LongForm.BOOLEAN
                            ? bits & 1
                            : bits >> random.nextInt(form == LongForm.DATE ? 32 : 8, 64))
                    .distinct()
                    .boxed()
                    .sorted(Comparator.comparing(bits -> bytesOf(form, bits), Arrays::compareUnsigned))
                    .map(bits -> RowCodec.sortKey(form, bits))
                    .toList();
            assertThat(keys)
                    .as(form.kind().name())
                    .isEqualTo(keys.stream().distinct().sorted().toList());
            assertThat(keys.getFirst()).isGreaterThan(RowCodec.NO_SORT_KEY);
        }
    }

    private static byte[] bytesOf(LongForm form, long bits) {
        var out = new ByteWriter();
        RowCodec.write(out, form, bits);
        return out.toByteArray();
    }
}
