package dev.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.query.operator.Cursors;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardScanTest {
    @Test
    void theFirstPagesOfAWideJoinAreShort() {
        assertThat(rowsOfPages(16)).containsExactly(512, 1024, 2048);
    }

    @Test
    void aTableFillsEveryPage() {
        assertThat(rowsOfPages(1)).allMatch(rows -> rows > 10_000);
    }

    private static List<Integer> rowsOfPages(int stores) {
        try (var scan = new ShardScan(1, stores, _ -> Cursors.of(() -> new Object[] {1L}, List.of()))) {
            return Stream.generate(() -> scan.nextPage().count()).limit(3).toList();
        }
    }
}
