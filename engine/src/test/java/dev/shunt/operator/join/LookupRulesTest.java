package dev.shunt.operator.join;

import static dev.shunt.operator.join.JoinRig.column;
import static dev.shunt.operator.join.JoinRig.columns;
import static dev.shunt.operator.join.JoinRig.constant;
import static dev.shunt.operator.join.JoinRig.count;
import static dev.shunt.operator.join.JoinRig.less;
import static dev.shunt.operator.join.JoinRig.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.Source;
import dev.shunt.expression.Expression;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.join.JoinRig.Contents;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.value.KeyCodec;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/**
 * Parcels (id, tariff, depot, weight) look up their tariff's price and their depot's fee in copies, and their count of scans beside them.
 * A row of the result is id, tariff, depot, weight, price, fee and scans.
 */
class LookupRulesTest {
    private static final long HOME = 3;
    private static final int MANY = 30_000;

    private final JoinRig rig = new JoinRig(Sizes.STANDARD, 64 << 20);
    private final Contents parcels = rig.table(1, 4);
    private final Contents tariffs = rig.index(2, 4);
    private final Contents depots = rig.index(2, 3);
    private final Contents scans = rig.groups(1, 1, 3);
    private final Contents byTariff = rig.index(2, 4, OptionalInt.of(256));
    private final Contents byDepot = rig.index(2, 4, OptionalInt.of(256));
    private final SourceOperator all = compile(Expression.TRUE);

    private SourceOperator compile(Expression filter) {
        return rig.compile(new Source.LookedUp(
                parcels.side(0, 1, 2, 3),
                List.of(
                        new Source.Lookup(tariffs.side(3), columns(1), Optional.of(byTariff.store.id())),
                        new Source.Lookup(depots.side(2), columns(2), Optional.of(byDepot.store.id())),
                        new Source.Lookup(scans.side(1), columns(0), Optional.empty())),
                filter));
    }

    private void addParcel(long id, long tariff, long depot) {
        parcels.add(1, id, tariff, depot, 0L);
        byTariff.add(1, HOME, tariff, id, false);
        byDepot.add(1, HOME, depot, id, false);
    }

    private void startWithOneParcel() {
        addParcel(1, 10, 20);
        tariffs.add(1, HOME, 10L, 5L, 100L);
        depots.add(1, HOME, 20L, 200L);
        scans.add(1, 1L, 3L, 0L);
        rig.commit();
    }

    /** They have 30 tariffs and 20 depots, all of which are marked. */
    private void startWithManyParcels() {
        parcels.insert(MANY, id -> new Object[] {id, id % 30, id % 20, 0L});
        tariffs.insert(30, id -> new Object[] {HOME, id, 5L, 100L});
        depots.insert(20, id -> new Object[] {HOME, id, 200L});
        scans.insert(MANY, id -> new Object[] {id, id % 100, 0L});
        byTariff.insert(30, id -> new Object[] {HOME, id, null, true});
        byDepot.insert(20, id -> new Object[] {HOME, id, null, true});
        rig.commit();
    }

    private void raisePrice() {
        tariffs.add(-1, HOME, 10L, 5L, 100L);
        tariffs.add(1, HOME, 10L, 5L, 101L);
    }

    @Test
    void aFactThatSeveralChangesLeadToIsDerivedOnce() {
        startWithOneParcel();
        raisePrice();
        depots.add(-1, HOME, 20L, 200L);
        scans.add(-1, 1L, 3L, 0L);
        scans.add(1, 1L, 4L, 0L);

        assertThat(Batches.rows(rig.changes(all)))
                .containsExactly(
                        Weighted.of(-1, 1L, 10L, 20L, 0L, 100L, 200L, 3L),
                        Weighted.of(1, 1L, 10L, 20L, 0L, 101L, null, 4L));
        assertThat(scans.keysProbed)
                .as("probes of groups whose changes have both rows")
                .isZero();
    }

    @Test
    void anOldFactFindsTheOldCopyAndANewOneTheNew() {
        startWithOneParcel();
        raisePrice();
        parcels.add(-1, 1L, 10L, 20L, 0L);
        parcels.add(1, 1L, 10L, 20L, 9L);

        assertThat(Batches.rows(rig.changes(all)))
                .containsExactly(
                        Weighted.of(-1, 1L, 10L, 20L, 0L, 100L, 200L, 3L),
                        Weighted.of(1, 1L, 10L, 20L, 9L, 101L, 200L, 3L));
        assertThat(depots.keysProbed)
                .as("probes of a copy that has not changed")
                .isOne();
    }

    @Test
    void aNullKeyFindsNothing() {
        parcels.add(1, 1L, null, 20L, 0L);
        tariffs.add(1, HOME, null, 5L, 100L);

        assertThat(Batches.rows(rig.changes(all))).containsExactly(Weighted.of(1, 1L, null, 20L, 0L, null, null, null));
    }

    @Test
    void anUpdateOfColumnsThatAreNotReadTouchesNoFact() {
        startWithOneParcel();
        tariffs.add(-1, HOME, 10L, 5L, 100L);
        tariffs.add(1, HOME, 10L, 7L, 100L);
        scans.add(-1, 1L, 3L, 0L);
        scans.add(1, 1L, 3L, 1L);

        assertThat(count(rig.changes(all))).isZero();
        assertThat(parcels.keysProbed + byTariff.keysProbed + scans.keysProbed).isZero();
    }

    @Test
    void unlessItChangesWhichOfAKeysRowsIsTheFirst() {
        tariffs.add(2, HOME, 10L, 6L, 900L);
        startWithOneParcel();
        tariffs.add(-1, HOME, 10L, 5L, 100L);
        tariffs.add(1, HOME, 10L, 7L, 100L);

        assertThat(Batches.rows(rig.changes(all)))
                .containsExactly(
                        Weighted.of(-1, 1L, 10L, 20L, 0L, 100L, 200L, 3L),
                        Weighted.of(1, 1L, 10L, 20L, 0L, 900L, 200L, 3L));
    }

    @Test
    void aRowOfNegativeWeightIsNotFound() {
        tariffs.add(-1, HOME, 10L, 4L, 900L);
        startWithOneParcel();
        addParcel(2, 10, 20);

        assertThat(Batches.rows(rig.changes(all))).containsExactly(Weighted.of(1, 2L, 10L, 20L, 0L, 100L, 200L, null));
    }

    @Test
    void aLookupThatNoWantedColumnNeedsIsSkipped() {
        startWithOneParcel();
        raisePrice();
        addParcel(2, 10, 20);

        assertThat(count(rig.changes(all.narrowedTo(set(0, 5))))).isOne();
        assertThat(tariffs.keysProbed + byTariff.keysProbed + scans.keysProbed).isZero();
    }

    @Test
    void factsThatTheFilterDropsAreSparedTheOtherLookups() {
        startWithOneParcel();
        addParcel(2, 10, 20);

        assertThat(count(rig.changes(compile(less(constant(0), column(6)))))).isZero();
        assertThat(tariffs.keysProbed + depots.keysProbed).isZero();
    }

    @Test
    void markedKeysShareOneScanAndNoFactIsGivenTwice() {
        startWithManyParcels();
        raisePrice();
        depots.add(-1, HOME, 10L, 200L);
        scans.add(-1, 10L, 10L, 0L);
        int touched = MANY / 30 + MANY / 20 - MANY / 60;

        assertThat(count(rig.changes(all))).isEqualTo(2 * touched);
        assertThat(parcels.rowsRead).isEqualTo(MANY + touched);
    }

    @Test
    void aKeyThatIsNotMarkedCostsNoScan() {
        addParcel(MANY, 31, 0);
        startWithManyParcels();
        tariffs.add(1, HOME, 31L, 5L, 100L);

        assertThat(count(rig.changes(all))).isEqualTo(2);
        assertThat(parcels.rowsRead).isOne();
    }

    @Test
    void theRangesOfAScanLoadEachCopyOnceAndMergeWhatLiesBesideThem() {
        startWithManyParcels();
        StoreRows rows = all.rows(rig::current, rig.work);

        assertThat(rows.split(PositionRange.ALL, 1, MANY / 6, rig.work).stream()
                        .mapToLong(range -> count(rig.scan(rows, range)))
                        .sum())
                .isEqualTo(MANY);
        assertThat(tariffs.rowsRead).isLessThan(10 * 30);
        assertThat(scans.keysProbed).isLessThan(MANY / 50);
    }

    @Test
    void aReadByKeyLoadsNoCopy() {
        startWithManyParcels();

        assertThat(count(rig.scan(rig.rows(all), PositionRange.within(KeyCodec.encode(List.of(5L))))))
                .isOne();
        assertThat(List.of(tariffs.rowsRead, depots.rowsRead, scans.rowsRead)).containsOnly(1L);
    }
}
