package dev.shunt.operator.join;

import static dev.shunt.operator.join.JoinRig.column;
import static dev.shunt.operator.join.JoinRig.columns;
import static dev.shunt.operator.join.JoinRig.less;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.JoinKind;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.join.JoinRig.Contents;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.Type;
import dev.shunt.work.WorkContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins whose rows, or the values that are computed of those, are larger than the memory that they may use. */
class JoinMemoryTest {
    private static final int NOTES = 96;
    private static final int LONG = 500_000;
    private static final int MEMORY = 12 << 20;
    private static final Expression NOTE = new Expression.Column(1, Type.TEXT);

    /** The note, made long. */
    private static final Expression REPEATED = new Expression.Call(
            Function.REPEAT, List.of(NOTE, new Expression.Constant(LONG / 10L, Type.INT)), Type.TEXT);

    private final JoinRig rig = new JoinRig(Sizes.STANDARD, MEMORY);
    private final Contents lines = rig.index(1, 2);
    private final Contents notes = rig.index(1, 2);

    enum Length {
        STORED,
        PROJECTED,
        FILTERED
    }

    private Source.Side notesUnder(long keys, Length length) {
        notes.insert(NOTES, id -> new Object[] {id % keys, id + "x".repeat(length == Length.STORED ? LONG : 8)});
        rig.commit();
        lines.insert(keys, id -> new Object[] {id, ""});
        return new Source.Side(
                notes.store.id(),
                length == Length.FILTERED ? less(castToText(column(0)), concatenated(REPEATED)) : Expression.TRUE,
                List.of(length == Length.PROJECTED ? REPEATED : NOTE));
    }

    private static Expression castToText(Expression value) {
        return new Expression.Call(Function.CAST, List.of(value), Type.TEXT);
    }

    private static Expression concatenated(Expression text) {
        return new Expression.Call(Function.CONCAT, List.of(new Expression.Constant("z", Type.TEXT), text), Type.TEXT);
    }

    @ParameterizedTest
    @EnumSource
    void thePartnersOfOneKeyComeAFewAtATime(Length length) {
        assertStreamed(new Source.Joined(JoinKind.LEFT, 1, lines.side(0), notesUnder(1, length), Expression.TRUE));
    }

    @ParameterizedTest
    @EnumSource
    void soDoThoseOfManyKeys(Length length) {
        assertStreamed(new Source.Joined(JoinKind.INNER, 1, lines.side(0), notesUnder(NOTES, length), Expression.TRUE));
    }

    @ParameterizedTest
    @EnumSource
    void soDoTheRowsThatLookupsFind(Length length) {
        var lookup = new Source.Lookup(notesUnder(NOTES, length), columns(0), Optional.empty());

        assertStreamed(new Source.LookedUp(lines.side(0), List.of(lookup), Expression.TRUE));
    }

    @Test
    void aConditionMakesItsLongValuesForAFewPairsAtATime() {
        Expression condition = less(castToText(column(0)), concatenated(REPEATED));

        assertStreamed(new Source.Joined(JoinKind.INNER, 1, lines.side(0), notesUnder(1, Length.FILTERED), condition));
    }

    /** Both sides have many batches under one key. */
    @Test
    void everyPairIsMadeOnceThoughItsPartnerWasNotKept() {
        Source.Side side = notesUnder(4, Length.STORED);
        Expression condition = less(new Expression.Column(0, Type.TEXT), NOTE);
        SourceOperator join = rig.compile(new Source.Joined(JoinKind.INNER, 1, side, side, condition));

        assertThat(JoinRig.count(rig.scan(rig.rows(join), PositionRange.ALL))).isEqualTo(4 * (24 * 23 / 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changesThatDoNotFitAreFoundByScans(boolean asLookup) {
        lines.insert(NOTES, id -> new Object[] {id, ""});
        rig.commit();
        notes.insert(NOTES - 1, id -> new Object[] {id, id + "x".repeat(LONG)});
        var side = new Source.Side(notes.store.id(), Expression.TRUE, List.of(NOTE));
        Source source = asLookup
                ? new Source.LookedUp(
                        lines.side(0), List.of(new Source.Lookup(side, columns(0), Optional.empty())), Expression.TRUE)
                : new Source.Joined(JoinKind.LEFT, 1, lines.side(0), side, Expression.TRUE);

        Map<List<Object>, Long> changes = JoinRig.sum(rig.changes(rig.compile(source)));

        assertThat(changes.size()).isEqualTo(2 * (NOTES - 1));
        changes.forEach((row, weight) -> assertThat(weight).isEqualTo(row.getLast() == null ? -1 : 1));
        assertThat(rig.work.bytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyThatDoesNotFitIsNotLoaded(boolean forAQuery) {
        var allowance = new MemoryAllowance(3L * LONG);
        WorkContext work = forAQuery ? WorkContext.ofQuery(bytes -> allowance.take(bytes, "a scan")) : rig.work;
        Contents copy = rig.index(2, 3);
        Contents referrers = rig.index(2, 3);
        copy.insert(NOTES, id -> new Object[] {0L, id, id + "x".repeat(id < 4 ? 1 : LONG)});
        lines.insert(20_000, id -> new Object[] {id, id % 4});
        rig.commit();
        var lookup = new Source.Lookup(copy.side(2), columns(1), Optional.of(referrers.store.id()));
        SourceOperator source = rig.compile(new Source.LookedUp(lines.side(0, 1), List.of(lookup), Expression.TRUE))
                .narrowedTo(JoinRig.set(2));

        assertThat(JoinRig.sum(rig.rows(source).read(List.of(PositionRange.ALL), JoinRig.set(2), work))
                        .values())
                .hasSize(4)
                .containsOnly(5_000L);
        assertThat(work.bytes()).isZero();
    }

    private void assertStreamed(Source source) {
        SourceOperator operator = rig.compile(source);
        for (BatchCursor cursor : List.of(rig.changes(operator), rig.scan(rig.rows(operator), PositionRange.ALL))) {
            int rows = 0;
            for (WeightedBatch batch = cursor.next(); batch != null; batch = cursor.next()) {
                assertThat(batch.heapBytes()).isLessThan(MEMORY);
                for (int row = 0; row < batch.size(); row++) {
                    rows += batch.columns()[1].isNull(row) ? 0 : 1;
                }
            }
            assertThat(rows).isEqualTo(NOTES);
        }
    }
}
