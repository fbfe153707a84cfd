package dev.shunt.loop;

import java.time.Duration;

/** A pause that doubles each time the same trouble comes back, up to a limit. */
public record BackOff(Duration first, Duration longest) {
    /** One that doubles six times. */
    public static BackOff from(Duration first) {
        return new BackOff(first, first.multipliedBy(64));
    }

    /** The pause that follows this one. */
    public Duration after(Duration last) {
        Duration doubled = last.multipliedBy(2);
        return doubled.compareTo(longest) < 0 ? doubled : longest;
    }

    /** The pause that follows so many earlier ones. */
    public Duration afterTries(int earlier) {
        Duration pause = first;
        for (int doublings = 0; doublings < earlier && pause.compareTo(longest) < 0; doublings++) {
            pause = after(pause);
        }
        return pause;
    }
}
