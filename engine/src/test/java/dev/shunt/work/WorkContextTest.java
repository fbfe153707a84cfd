package dev.shunt.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.batch.Sizes;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import org.junit.jupiter.api.Test;

class WorkContextTest {
    private final WorkContext node = WorkContext.ofNode(100, Sizes.STANDARD);
    private final WorkContext epoch = node.child("an epoch", 80);
    private final WorkContext backfill = node.child("a backfill", 80);

    @Test
    void limitsMayAddUpToMoreThanThePoolButUseCannot() {
        epoch.newReservation().resize(60);
        WorkContext.Reservation buffer = backfill.newReservation();
        buffer.resize(40);

        assertThat(buffer.tryResize(41)).isFalse();
        assertThatThrownBy(() -> buffer.resize(41))
                .isInstanceOfSatisfying(
                        WorkFailure.OutOfMemory.class,
                        failure -> assertThat(failure.limit()).isSameAs(node));
        assertThatThrownBy(() -> buffer.resize(81)).hasMessageContaining("80 bytes of a backfill");
        assertThat(node.bytes()).isEqualTo(100);
    }

    @Test
    void onlyWorkThatCanSpillIsRefusedWhenTheNodeIsShortOfMemory() {
        WorkContext work = WorkContext.ofNode(100, Sizes.STANDARD, () -> 25).child("an epoch", 80);
        WorkContext.Reservation buffer = work.newReservation();

        assertThat(buffer.tryResize(25)).isTrue();
        assertThat(buffer.tryResize(26)).isFalse();
        work.newReservation().resize(50);
        assertThat(buffer.tryResize(10)).as("shrinking").isTrue();
        assertThat(work.bytes()).isEqualTo(60);
    }

    @Test
    void closingGivesBackAllBelowItOnce() {
        WorkContext store = epoch.child("a store", 80);
        WorkContext.Reservation late = store.newReservation();
        late.resize(50);
        backfill.newReservation().resize(10);

        epoch.close();
        assertThat(node.bytes()).isEqualTo(10);
        late.close();
        store.close();
        assertThat(node.bytes()).isEqualTo(10);
    }

    @Test
    void cancellingStopsAllBelowItAndNothingBeside() {
        WorkContext store = epoch.child("a store", 80);
        epoch.cancel();

        assertThatThrownBy(store::check).isInstanceOf(WorkFailure.Cancelled.class);
        assertThatThrownBy(() -> store.newReservation().resize(1)).isInstanceOf(WorkFailure.Cancelled.class);
        assertThat(backfill.newReservation().tryResize(1)).isTrue();
    }

    @Test
    void aValueThatIsTooLongStopsTheWorkAndIsNoNull() {
        Evaluator huge = Evaluator.lenient(Calls.of(
                Function.REPEAT, new Expression.Column(0, Type.TEXT), new Expression.Constant(1_000_000L, Type.INT)));

        assertThatThrownBy(() -> epoch.evaluate(() -> huge.evaluate(new Object[] {"x"})))
                .isInstanceOf(WorkFailure.OutOfMemory.class);
        assertThat(node.bytes()).isZero();
    }
}
