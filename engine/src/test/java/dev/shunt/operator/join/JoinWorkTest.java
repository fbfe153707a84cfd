package dev.shunt.operator.join;

import static dev.shunt.operator.join.JoinRig.column;
import static dev.shunt.operator.join.JoinRig.columns;
import static dev.shunt.operator.join.JoinRig.constant;
import static dev.shunt.operator.join.JoinRig.count;
import static dev.shunt.operator.join.JoinRig.less;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.JoinKind;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.Source;
import dev.shunt.expression.Expression;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.join.JoinRig.Contents;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How much a join of two stores reads and tries. Rows are a key and two numbers. */
class JoinWorkTest {
    private static final int MANY = 20_000;

    private final JoinRig rig = new JoinRig(Sizes.STANDARD, 64 << 20);
    private final Contents left = rig.index(1, 3);
    private final Contents right = rig.index(1, 3);
    private final Contents table = rig.table(1, 3);

    private SourceOperator join(JoinKind kind, Contents first, Contents second) {
        return join(kind, first.side(0, 1, 2), second.side(0, 1, 2), Expression.TRUE);
    }

    private SourceOperator join(JoinKind kind, Source.Side first, Source.Side second, Expression condition) {
        return rig.compile(new Source.Joined(kind, 1, first, second, condition));
    }

    private static Object[] underOneKey(long id) {
        return new Object[] {7L, id, 0L};
    }

    private static Object[] underItsOwnKey(long id) {
        return new Object[] {id, id, 0L};
    }

    @ParameterizedTest
    @EnumSource(JoinKind.class)
    void anUpdateOfAColumnThatIsNotWantedCostsNoProbe(JoinKind kind) {
        table.add(1, 7L, 1L, 1L);
        right.add(1, 7L, 1L, 1L);
        rig.commit();
        table.add(-1, 7L, 1L, 1L);
        table.add(1, 7L, 1L, 2L);

        assertThat(count(rig.changes(join(kind, table, right).narrowedTo(JoinRig.set(0, 1, 4)))))
                .isZero();
        assertThat(right.keysProbed + table.keysProbed).isZero();
    }

    @Test
    void anUpdateReadsTheWantedColumnsOfItsPartnersOnceAndStaysAnUpdate() {
        table.add(1, 7L, 1L, 0L);
        right.insert(2, JoinWorkTest::underOneKey);
        rig.commit();
        table.add(-1, 7L, 1L, 0L);
        table.add(1, 7L, 2L, 0L);

        assertThat(Batches.rows(rig.changes(join(JoinKind.LEFT, table, right).narrowedTo(JoinRig.set(1, 4)))))
                .containsExactly(
                        Weighted.of(-1, null, 1L, null, null, 0L, null),
                        Weighted.of(1, null, 2L, null, null, 0L, null),
                        Weighted.of(-1, null, 1L, null, null, 1L, null),
                        Weighted.of(1, null, 2L, null, null, 1L, null));
        assertThat(right.keysProbed).isOne();
        assertThat(right.columnsRead).isEqualTo(JoinRig.set(1));
    }

    @Test
    void aTableIsNotProbedForAKeyThatItHasChanged() {
        table.insert(100, JoinWorkTest::underItsOwnKey);
        left.insert(100, JoinWorkTest::underItsOwnKey);

        assertThat(count(rig.changes(join(JoinKind.FULL, left, table)))).isEqualTo(100);
        assertThat(table.keysProbed).isZero();
    }

    @Test
    void rowsThatLeaveOneSideDoNotMeetThoseThatEnterTheOther() {
        left.insert(MANY, JoinWorkTest::underOneKey);
        rig.commit();
        LongStream.range(0, MANY).forEach(id -> left.add(-1, underOneKey(id)));
        right.insert(MANY, JoinWorkTest::underOneKey);

        assertThat(count(rig.changes(join(JoinKind.INNER, left, right)))).isZero();
    }

    @ParameterizedTest
    @EnumSource(JoinKind.class)
    void oneMoreRowOfAHotKeyDoesNotReadTheOthers(JoinKind kind) {
        left.add(1, underOneKey(0));
        right.insert(MANY, JoinWorkTest::underOneKey);
        rig.commit();
        right.add(1, underOneKey(MANY));

        assertThat(count(rig.changes(join(kind, left, right)))).isEqualTo(kind.keepsRightColumns() ? 1 : 0);
        assertThat(right.rowsRead).isLessThanOrEqualTo(2);
    }

    @Test
    void aSearchReadsOnOnlyUntilARowPassesTheFilter() {
        right.insert(MANY, JoinWorkTest::underOneKey);
        rig.commit();
        left.add(1, underOneKey(0));
        var filtered = new Source.Side(right.store.id(), less(constant(20), column(1)), columns(0));

        assertThat(count(rig.changes(join(JoinKind.SEMI, left.side(0), filtered, Expression.TRUE))))
                .isOne();
        assertThat(right.rowsRead).isLessThan(200);
    }

    @Test
    void aRowThatHasAMatchIsNotTriedAgain() {
        left.insert(MANY, JoinWorkTest::underOneKey);
        left.add(1, 7L, 0L, 5L);
        right.insert(MANY, id -> new Object[] {7L, id, 1L});
        SourceOperator join = join(JoinKind.ANTI, left.side(1, 2), right.side(1, 2), less(column(1), column(3)));

        assertThat(count(rig.changes(join))).isOne();
        assertThat(rig.calls).isLessThan(200);
    }

    @Test
    void aScanOfDenseKeysMerges() {
        left.insert(MANY, JoinWorkTest::underItsOwnKey);
        table.insert(MANY, JoinWorkTest::underItsOwnKey);
        rig.commit();

        assertThat(count(rig.scan(rig.rows(join(JoinKind.LEFT, left, table)), PositionRange.ALL)))
                .isEqualTo(MANY);
        assertThat(table.keysProbed).isLessThan(100);
        assertThat(table.rowsRead).isLessThan(MANY + 100);
    }

    @Test
    void aScanOfSparseKeysSkips() {
        left.insert(100, id -> underItsOwnKey(id * 4_000));
        table.insert(400_000, JoinWorkTest::underItsOwnKey);
        rig.commit();

        assertThat(count(rig.scan(rig.rows(join(JoinKind.INNER, left, table)), PositionRange.ALL)))
                .isEqualTo(100);
        assertThat(table.rowsRead).isLessThan(100_000);
    }

    @Test
    void aScanEndsWithTheLastPartner() {
        left.insert(MANY, JoinWorkTest::underItsOwnKey);
        table.insert(500, JoinWorkTest::underItsOwnKey);
        rig.commit();

        assertThat(count(rig.scan(rig.rows(join(JoinKind.INNER, left, table)), PositionRange.ALL)))
                .isEqualTo(500);
        assertThat(left.rowsRead).isLessThan(3_000);
    }

    @Test
    void aScanCanBeCutInsideAHotKey() {
        right.insert(MANY, JoinWorkTest::underOneKey);
        table.add(1, underOneKey(0));
        rig.commit();
        StoreRows rows = rig.rows(join(JoinKind.INNER, table, right));

        List<Long> pieces = rows.split(PositionRange.ALL, Integer.MAX_VALUE, MANY / 8, rig.work).stream()
                .map(range -> count(rig.scan(rows, range)))
                .toList();

        assertThat(pieces).allMatch(piece -> piece < MANY / 3);
        assertThat(pieces.stream().mapToLong(Long::longValue).sum()).isEqualTo(MANY);
    }
}
