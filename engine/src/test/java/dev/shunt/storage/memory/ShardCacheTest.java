package dev.shunt.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardCacheTest {
    private static final int BUDGET_BYTES = 8 << 20;
    private static final byte[] VALUE = new byte[80];

    private final ShardMemory budget = new ShardMemory(BUDGET_BYTES);
    private final ShardCache cache = budget.openShardCache();
    private long epoch = 1;

    @Test
    void appendsStayWithinTheBudgetAndDoNotPushOutWhatIsReadAgain() {
        EntryTable groups = new EntryTable(cache, true);
        EntryTable appended = new EntryTable(cache, true);
        write(cache, groups, 0, 10_000);
        for (int round = 0; round < 100; round++) {
            for (int row = round % 50; row < 10_000; row += 50) {
                groups.read(groups.find(key(row)), epoch);
            }
            write(cache, appended, round * 3000, (round + 1) * 3000);
        }
        assertThat(groups.forgottenUpTo()).isZero();
        assertThat(appended.forgottenUpTo()).isPositive();
        assertThat(known(appended, 300_000)).isBetween(1L, (long) BUDGET_BYTES / 2 / VALUE.length);
    }

    @Test
    void aShardGivesUpWhatItBorrowedButNotItsEqualPart() {
        EntryTable first = new EntryTable(cache, true);
        write(cache, first, 0, 100_000);
        long alone = known(first, 100_000);

        ShardCache otherCache = budget.openShardCache();
        EntryTable second = new EntryTable(otherCache, true);
        write(otherCache, second, 0, 10_000);
        cache.shrink(epoch);

        assertThat(second.forgottenUpTo()).isZero();
        assertThat(known(first, 100_000)).isBetween(alone / 3, alone - 5000);
    }

    @Test
    void aTableKnowsEveryKeyThatItEvictedAndFewThatItNeverHad() {
        EntryTable table = new EntryTable(cache, true);
        write(cache, table, 0, 100_000);

        assertThat(known(table, 100_000)).isLessThan(50_000);
        assertThat(IntStream.range(0, 100_000))
                .allMatch(row -> table.find(key(row)) != EntryTable.UNKNOWN || table.mayLieBelow(key(row)));
        assertThat(IntStream.range(100_000, 200_000)
                        .filter(row -> table.mayLieBelow(key(row)))
                        .count())
                .isLessThan(5_000);
    }

    private void write(ShardCache owner, EntryTable table, int from, int to) {
        for (int row = from; row < to; row++) {
            table.write(key(row), VALUE, epoch);
        }
        table.seal(epoch);
        owner.shrink(epoch++);
    }

    private static long known(EntryTable table, int rows) {
        return IntStream.range(0, rows)
                .filter(row -> table.find(key(row)) != EntryTable.UNKNOWN)
                .count();
    }

    private static byte[] key(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }
}
