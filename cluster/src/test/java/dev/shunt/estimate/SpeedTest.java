package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunt.admin.Json;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableWork;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SpeedTest {
    private static final double STEPS = 10 * Speed.FIRST_GUESS.stepsPerSecond();
    private static final long ROWS = 1_000_000;
    private static final long COUNTED_BYTES = 100_000_000;

    @Test
    void aSlowClusterIsLearntAndTheDoubtShrinks() {
        Speed speed = Speed.learntFrom(Collections.nCopies(5, migration(Phase.DONE, 40, ROWS)));
        assertThat(speed.stepsPerSecond()).isCloseTo(STEPS / 40, withinPercentage(10));
        assertThat(speed.doubt()).isLessThan(Speed.FIRST_GUESS.doubt());
    }

    @Test
    void aSmallMigrationDoesNotNarrowTheBoundOfAFarLargerOne() {
        Speed speed = Speed.learntFrom(List.of(migration(Phase.DONE, 6, ROWS)));

        assertThat(speed.forWorkOf(STEPS).doubt()).isLessThan(4);
        assertThat(speed.forWorkOf(10 * STEPS).doubt()).isGreaterThan(5);
    }

    @Test
    void aScanCanShowThatTheClusterIsSlowButNotThatItIsFast() {
        double guess = Speed.FIRST_GUESS.stepsPerSecond();

        assertThat(Speed.learntFrom(List.of(migration(Phase.DONE, 3, ROWS, 0))).stepsPerSecond())
                .isCloseTo(guess, withinPercentage(1));
        assertThat(Speed.learntFrom(List.of(migration(Phase.DONE, 40, ROWS, 0))).stepsPerSecond())
                .isLessThan(guess / 2);
    }

    @Test
    void onlyTheFirstWorkIsCold() {
        Speed warm = Speed.learntFrom(List.of(migration(Phase.DONE, 10, ROWS)));
        assertThat(Speed.learntFrom(List.of()).warmUpSeconds(10)).isPositive();
        assertThat(warm.warmUpSeconds(10)).isZero();
    }

    @Test
    void aMiscountDoesNotPassForSlowness() {
        Speed speed = Speed.learntFrom(Collections.nCopies(5, migration(Phase.DONE, 40, 4 * ROWS)));
        assertThat(speed.stepsPerSecond()).isCloseTo(Speed.FIRST_GUESS.stepsPerSecond(), withinPercentage(10));
    }

    @Test
    void diskThatWasUndercountedWidensLaterBounds() {
        assertThat(Speed.learntFrom(List.of(migration(Phase.DONE, 10, ROWS))).diskDoubt())
                .isEqualTo(Speed.FIRST_GUESS.diskDoubt());
        assertThat(Speed.learntFrom(List.of(migration(Phase.DONE, 10, 4 * ROWS)))
                        .diskDoubt())
                .isEqualTo(5);
    }

    @Test
    void aCancelledMigrationTeachesNothing() {
        assertThat(Speed.learntFrom(List.of(migration(Phase.ROLLED_BACK, 1, ROWS))))
                .isEqualTo(Speed.learntFrom(List.of()));
    }

    @Test
    void aMigrationBeyondItsBoundSaysThatItIsLate() {
        assertThat(Json.write(migration(Phase.FILLING, 59, ROWS))).contains("\"late\":false");
        assertThat(Json.write(migration(Phase.FILLING, 61, ROWS))).contains("\"late\":true");
    }

    @Test
    void soDoesOneBeyondItsBoundOnDisk() {
        assertThat(Json.write(migration(Phase.FILLING, 59, 3 * ROWS))).contains("\"late\":true");
    }

    private static MigrationReport migration(Phase phase, int seconds, long rowsDone) {
        return migration(phase, seconds, rowsDone, 1);
    }

    private static MigrationReport migration(Phase phase, int seconds, long rowsDone, int writtenPerRow) {
        var estimate = new Estimate(
                10,
                60,
                ROWS,
                writtenPerRow * ROWS,
                2 * COUNTED_BYTES,
                0,
                Estimate.Upkeep.NONE,
                new Estimate.Basis(STEPS, 1, 0, COUNTED_BYTES),
                List.of());
        return new MigrationReport(
                1,
                "ann",
                phase,
                "",
                List.of(),
                List.of(new TableWork("v", rowsDone, writtenPerRow * rowsDone, 0)),
                List.of(),
                estimate,
                0,
                1000L * seconds,
                COUNTED_BYTES * rowsDone / ROWS,
                0,
                false,
                Optional.empty(),
                Optional.empty(),
                List.of(),
                0,
                List.of(),
                Optional.empty());
    }
}
