package dev.shunt.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.value.Since;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AdditionsTest {
    record Older(long id, Optional<String> name) {}

    record Newer(long id, Optional<String> name, @Since(2) Optional<String> note) {}

    enum Colour {
        RED,
        @Since(2)
        BLUE
    }

    @Since(3)
    record Newest() {}

    private static final Older OLDER = new Older(7, Optional.empty());
    private static final Newer UNUSED = new Newer(7, Optional.empty(), Optional.empty());
    private static final Newer USED = new Newer(7, Optional.empty(), Optional.of("new"));

    @Test
    void anEmptyAdditionLeavesTheBytesAsTheyWere() {
        assertThat(Codec.encode(UNUSED)).isEqualTo(Codec.encode(OLDER));
        assertThat(Codec.decode(Codec.encode(OLDER), Newer.class)).isEqualTo(UNUSED);
    }

    @Test
    void anOlderReaderRefusesAnAdditionThatIsUsed() {
        assertThat(Codec.decode(Codec.encode(USED), Newer.class)).isEqualTo(USED);
        assertThatThrownBy(() -> Codec.decode(Codec.encode(USED), Older.class))
                .isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void findsWhatIsTooNewWhereverItLies() {
        assertThat(Feature.newerThan(1, List.of(UNUSED, Colour.RED))).isEmpty();
        assertThat(Feature.newerThan(1, Optional.of(USED))).contains(new Feature("Newer.note", 2));
        assertThat(Feature.newerThan(1, Map.of(Colour.BLUE, 1))).contains(new Feature("BLUE", 2));
        assertThat(Feature.newerThan(2, new Object[] {null, USED, new Newest()}))
                .contains(new Feature("Newest", 3));
        assertThat(Feature.newerThan(3, List.of(USED, new Newest()))).isEmpty();
    }
}
