package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.epoch.Slowdown;
import dev.shunt.coordinator.epoch.WindowFill;
import java.time.Duration;

/** Whether there is room in the log for a write whose turn has come. */
sealed interface Admission {
    /** After this, a write is not kept out by the rows of other tables. */
    Duration LONGEST_BEHIND_OTHERS = Duration.ofMillis(6_500);

    record Take() implements Admission {}

    /** The writes behind it wait too, so that all are served in turn. */
    record Wait(Slowdown reason) implements Admission {}

    /** It has waited so long that the writes behind it may be overdue too, and may have room. */
    record LetOthersPass(Slowdown reason) implements Admission {}

    /**
     * @param begun whether an earlier piece of its transaction has been taken, which reserved the room for all
     * @param waited since it first came
     * @param fitsBesideItsTables whether the window would have room for it without the rows of other tables
     */
    record Write(boolean begun, boolean isLoad, long bytes, Duration waited, boolean fitsBesideItsTables) {}

    record Room(boolean diskFull, long backlogBytesLeft, WindowFill window) {}

    static Admission of(Write write, Room room) {
        if (write.begun) {
            return new Take();
        }
        if (room.diskFull) {
            return new Wait(Slowdown.DISK_FULL);
        }
        if (write.bytes > room.backlogBytesLeft) {
            return new Wait(Slowdown.BACKLOG_FULL);
        }
        boolean overdue = !write.isLoad && write.waited.compareTo(LONGEST_BEHIND_OTHERS) >= 0;
        return room.window
                .againstTaking()
                .filter(_ -> !(overdue && write.fitsBesideItsTables))
                .<Admission>map(reason -> overdue ? new LetOthersPass(reason) : new Wait(reason))
                .orElseGet(Take::new);
    }
}
