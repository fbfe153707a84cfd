package dev.shunt.coordinator.epoch;

import dev.shunt.loop.BackOff;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps heavy writes out of the log for one catch-up, where that outlasts a {@link WriteGap}. A write's cost is not known until it is
 * computed, so those wait that resemble the writes of the failed epochs, by table and size.
 *
 * <p>Ingest must not stop for a migration, so a pause has 7 s of credit. If the first was too short, and the suspects are rare,
 * other writes keep the credit of the next ones full for as long as they come at half their usual rate.
 * But an admitted migration must end. So after three pauses in vain, each has twice the credit of the last.
 */
final class WriterPause {
    /** A writer's next try must still fit into ten seconds. */
    private static final Duration CREDIT = Duration.ofSeconds(7);

    private static final int SHORT_PAUSES = 3;
    private static final int MOST_DOUBLINGS = 10;

    private static final int REMEMBERED = 1_000;
    private static final int RARE_IS_ONE_IN = 5;

    private record Write(WriteSize size, Duration at) {}

    private final Set<WriteSize> suspects = new LinkedHashSet<>();
    private final Deque<Write> recent = new ArrayDeque<>();
    private WriteSize threshold = WriteSize.NONE;
    private Duration earnedByAWrite = Duration.ZERO;
    private Optional<Duration> until = Optional.empty();
    private Optional<Duration> nextFrom = Optional.empty();
    private boolean catchingUp;

    /** A heavy write has got past a pause. */
    private boolean rareOnesAreNotAll;

    /** How many pauses have ended before their catch-up. */
    private int tooShort;

    /** An epoch with writes of these sizes has failed, which ends any pause. */
    void suspect(List<WriteSize> sizes, Duration now) {
        boolean areNew = suspects.addAll(sizes);
        rareOnesAreNotAll = !areNew && (rareOnesAreNotAll || isOn());
        end(now);
    }

    /** Returns the size from which writes wait, unless the last pause was too recent. */
    Optional<WriteSize> begin(Duration now) {
        if (suspects.isEmpty()
                || nextFrom.filter(from -> now.compareTo(from) < 0).isPresent()) {
            return Optional.empty();
        }
        WriteSize rare = WriteSize.NONE;
        for (WriteSize suspect : suspects) {
            rare = isRare(rare.or(suspect)) ? rare.or(suspect) : rare;
        }
        boolean stopsIngest = rareOnesAreNotAll || rare.equals(WriteSize.NONE);
        threshold = stopsIngest ? suspects.stream().reduce(WriteSize.NONE, WriteSize::or) : rare;
        earnedByAWrite = stopsIngest || tooShort == 0
                ? Duration.ZERO
                : now.minus(recent.getFirst().at).multipliedBy(2).dividedBy(recent.size());
        until = Optional.of(now.plus(credit()));
        return Optional.of(threshold);
    }

    private Duration credit() {
        return CREDIT.multipliedBy(1L << Math.clamp(tooShort - SHORT_PAUSES + 1L, 0, MOST_DOUBLINGS));
    }

    boolean isOn() {
        return until.isPresent();
    }

    boolean holds(WriteSize size) {
        return isOn() && size.reaches(threshold);
    }

    /** No credit is earned for a first backfill, which may take hours, nor for a swap that waits for something else. */
    void follow(boolean onlyCatchUpsRun) {
        catchingUp = onlyCatchUpsRun;
    }

    void taken(WriteSize size, Duration now) {
        recent.addLast(new Write(size, now));
        if (recent.size() > REMEMBERED) {
            recent.removeFirst();
        }
        if (catchingUp) {
            until = until.map(end -> Collections.min(List.of(end.plus(earnedByAWrite), now.plus(credit()))));
        }
    }

    boolean hasRunOut(Duration now) {
        return until.filter(end -> now.compareTo(end) >= 0).isPresent();
    }

    /** Writers then have their way for a time that doubles with each pause that was in vain. */
    void end(Duration now) {
        if (isOn()) {
            until = Optional.empty();
            nextFrom = Optional.of(now.plus(BackOff.from(CREDIT).afterTries(tooShort)));
            tooShort += catchingUp ? 1 : 0;
        }
    }

    private boolean isRare(WriteSize least) {
        return RARE_IS_ONE_IN
                        * recent.stream()
                                .filter(write -> write.size.reaches(least))
                                .count()
                < recent.size();
    }
}
