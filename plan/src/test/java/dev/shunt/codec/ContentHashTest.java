package dev.shunt.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.value.Since;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ContentHashTest {
    private record Holder(Object first, Object second) {}

    private record Other(Object first, Object second) {}

    private interface Earlier {
        record Entry(long number) {}
    }

    private interface Later {
        record Entry(long number, @Since(5) Optional<String> addition) {}
    }

    @Test
    void releasesAgreeForAsLongAsAnAdditionIsUnused() {
        assertThat(ContentHash.of(new Earlier.Entry(1)))
                .isEqualTo(ContentHash.of(new Later.Entry(1, Optional.empty())))
                .isNotEqualTo(ContentHash.of(new Later.Entry(1, Optional.of(""))));
    }

    @Test
    void theOrderOfSetsAndMapsAndTheAddressesOfArraysDoNotCount() {
        assertThat(ContentHash.of(holding(List.of("a", "b", "c"))))
                .isEqualTo(ContentHash.of(holding(List.of("c", "a", "b"))));
    }

    @Test
    void everythingElseDoes() {
        assertThat(Stream.of(
                                new Holder(1L, 2L),
                                new Other(1L, 2L),
                                new Holder(2L, 1L),
                                new Holder(List.of(1L, 2L), null),
                                new Holder(List.of(2L, 1L), null),
                                new Holder(List.of(1L), List.of(2L)),
                                new Holder(Set.of(1L, 4L), null),
                                new Holder(Set.of(2L, 3L), null),
                                new Holder(Map.of(1L, 2L, 3L, 4L), null),
                                new Holder(Map.of(1L, 4L, 3L, 2L), null),
                                new Holder(Optional.of(0L), null),
                                new Holder(Optional.empty(), null),
                                new Holder(OptionalInt.of(1), null),
                                new Holder(OptionalInt.of(2), null),
                                new Holder(new byte[] {0}, new long[] {1}),
                                new Holder(new byte[] {1}, new long[] {1}),
                                new Holder(new byte[] {1}, new long[] {2}),
                                new Holder(new int[] {1}, DayOfWeek.MONDAY),
                                new Holder(new int[] {2}, DayOfWeek.MONDAY),
                                new Holder(new int[] {2}, DayOfWeek.FRIDAY),
                                new Holder(new BigDecimal("1.0"), null),
                                new Holder(new BigDecimal("1.00"), null))
                        .map(ContentHash::of))
                .doesNotHaveDuplicates();
    }

    private static Holder holding(List<String> names) {
        var map = new LinkedHashMap<String, long[]>();
        names.forEach(name -> map.put(name, new long[] {name.charAt(0)}));
        return new Holder(new LinkedHashSet<>(names), map);
    }
}
