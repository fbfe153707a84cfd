package dev.shunt.operator.join;

import static dev.shunt.operator.join.JoinRig.column;
import static dev.shunt.operator.join.JoinRig.columns;
import static dev.shunt.operator.join.JoinRig.constant;
import static dev.shunt.operator.join.JoinRig.less;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.expression.Expression;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.join.JoinRig.Contents;
import dev.shunt.value.LongForm;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a backfill's scan of facts with a lookup costs. Each fact finds a row of its own in the copy. */
class LookupScanTest {
    private static final int FACTS = 100_000;

    private final JoinRig rig = new JoinRig(Sizes.STANDARD, 64 << 20);
    private final Contents facts = rig.table(1, 2);
    private final Contents copy = rig.index(2, 4);
    private final Contents referrers = rig.index(2, 4, OptionalInt.of(256));

    private List<WeightedBatch> scan(Expression filter) {
        facts.insert(FACTS, id -> new Object[] {id, 80 * partnerOf(id)});
        copy.insert(FACTS, id -> new Object[] {0L, 80 * id, id % 100, id});
        rig.commit();
        var lookup = new Source.Lookup(copy.side(2, 3), columns(1), Optional.of(referrers.store.id()));
        var source = rig.compile(new Source.LookedUp(facts.side(0, 1), List.of(lookup), filter));
        return rig
                .scan(source.rows(rig::current, rig.work.child("copies", 16 * FACTS)), PositionRange.ALL)
                .toList()
                .stream()
                .filter(batch -> batch.size() > 0)
                .toList();
    }

    private static long partnerOf(long fact) {
        return fact * 7919 % FACTS;
    }

    private static long[] partnersIn(List<WeightedBatch> batches) {
        return batches.stream()
                .flatMapToLong(batch -> IntStream.range(0, batch.size()).mapToLong(row -> (Long) batch.get(3, row)))
                .toArray();
    }

    @Test
    void aCopyIsLoadedIntoSixteenBytesARowAndNeverProbed() {
        assertThat(partnersIn(scan(Expression.TRUE)))
                .isEqualTo(LongStream.range(0, FACTS)
                        .map(LookupScanTest::partnerOf)
                        .toArray());
        assertThat(copy.keysProbed).isZero();
    }

    @Test
    void piecesThatRunAtOnceLoadACopyTogether() {
        copy.insert(FACTS, id -> new Object[] {0L, 80 * id, id % 100, id});
        rig.commit();
        var lookup = new Source.Lookup(copy.side(2, 3), columns(1), Optional.of(referrers.store.id()));
        var source = rig.compile(new Source.LookedUp(facts.side(0, 1), List.of(lookup), Expression.TRUE));
        LookupSide side = ((LookupOperator) source).plan.lookups.getFirst();
        long[] partners =
                LongStream.range(0, 1000).map(LookupScanTest::partnerOf).toArray();
        Vector[] keys = {
            new Vector.Longs(
                    LongForm.INTEGER, LongStream.of(partners).map(id -> 80 * id).toArray(), null)
        };
        var asked = new AskedKeys(keys, new WeightedBatch(keys, null, partners.length));

        for (int round = 0; round < 20; round++) {
            var copies = new LoadedCopies(rig.work.child("copies", Long.MAX_VALUE), FACTS);
            IntStream.range(0, 4).parallel().forEach(_ -> {
                FoundRows found = copies.find(side, rig.current(copy.store.id()), asked);
                assertThat(found).as("what spares a piece its probes").isNotNull();
                assertThat(Vectors.longsOf(found.column(3, partners.length)).values())
                        .isEqualTo(partners);
            });
        }
    }

    /** The rows of the copy whose third column is less than {@code percent} pass its side's filter, and a fact must find one. */
    private StoreRows withRequiredLookup(int percent, boolean marked) {
        facts.insert(FACTS, id -> new Object[] {id, 80 * partnerOf(id)});
        copy.insert(FACTS, id -> new Object[] {0L, 80 * id, id % 100, id});
        referrers.insert(
                FACTS,
                id -> marked && partnerOf(id) == 50_000
                        ? new Object[] {0L, 80 * partnerOf(id), null, true}
                        : new Object[] {0L, 80 * partnerOf(id), id, false});
        rig.commit();
        var side = new Source.Side(
                copy.store.id(), less(column(2), constant(percent)), List.of(Expression.TRUE, column(3)));
        var source = rig.compile(new Source.LookedUp(
                facts.side(0, 1),
                List.of(new Source.Lookup(side, columns(1), Optional.of(referrers.store.id()))),
                new Expression.Column(2, Type.BOOLEAN)));
        return source.rows(rig::current, rig.work.child("copies", 16 * FACTS));
    }

    private void assertGivesInPieces(StoreRows rows, int percent) {
        List<PositionRange> pieces = rows.split(PositionRange.ALL, Integer.MAX_VALUE, 7_000, rig.work);
        assertThat(pieces).hasSizeGreaterThan(5);
        assertThat(partnersIn(
                        Sequence.of(pieces, piece -> rig.scan(rows, piece)).toList()))
                .isEqualTo(LongStream.range(0, FACTS)
                        .map(LookupScanTest::partnerOf)
                        .filter(partner -> partner % 100 < percent)
                        .toArray());
    }

    @Test
    void fewRowsOfARequiredLookupLeadToTheirFacts() {
        assertGivesInPieces(withRequiredLookup(3, false), 3);
        assertThat(facts.rowsRead).isEqualTo(FACTS * 3 / 100);
        assertThat(copy.rowsRead).as("one scan, and a probe for each fact").isEqualTo(FACTS + FACTS * 3 / 100);
    }

    @Test
    void aLookupThatLeadsToManyFactsIsGivenUpEarly() {
        assertGivesInPieces(withRequiredLookup(60, false), 60);
        assertThat(facts.rowsRead).isEqualTo(FACTS);
        assertThat(referrers.rowsRead).isLessThan(FACTS / 50);
    }

    @Test
    void theFactsOfAMarkedKeyAreFoundByAScan() {
        assertGivesInPieces(withRequiredLookup(3, true), 3);
    }

    @Test
    void aStoreBesideTheFactsIsProbedForTheFewThatPassTheirOwnFilter() {
        Contents beside = rig.table(1, 2);
        facts.insert(FACTS, id -> new Object[] {id, id % 50});
        beside.insert(FACTS, id -> new Object[] {id, -id});
        rig.commit();
        var source = rig.compile(new Source.LookedUp(
                new Source.Side(facts.store.id(), less(column(1), constant(1)), columns(0)),
                List.of(new Source.Lookup(beside.side(1), columns(0), Optional.empty())),
                Expression.TRUE));

        StoreRows rows = source.rows(rig::current, rig.work.child("copies", 16 * FACTS));

        assertThat(JoinRig.count(rig.scan(rows, PositionRange.ALL))).isEqualTo(FACTS / 50);
        assertThat(beside.rowsRead).isEqualTo(FACTS / 50);
    }

    @Test
    void theFewFactsThatPassAFilterComeInFullBatches() {
        List<WeightedBatch> batches = scan(less(column(2), constant(3)));

        assertThat(partnersIn(batches))
                .isEqualTo(LongStream.range(0, FACTS)
                        .map(LookupScanTest::partnerOf)
                        .filter(partner -> partner % 100 < 3)
                        .toArray());
        assertThat(batches).hasSizeLessThan(6);
    }
}
