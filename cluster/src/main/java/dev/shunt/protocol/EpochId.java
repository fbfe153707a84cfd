package dev.shunt.protocol;

import java.util.Comparator;

/** Epochs count from 1 in each generation. Reads name one to say which state they want. */
public record EpochId(long generation, long number) implements Comparable<EpochId> {
    public static final EpochId NONE = new EpochId(0, 0);

    private static final Comparator<EpochId> ORDER =
            Comparator.comparingLong(EpochId::generation).thenComparingLong(EpochId::number);

    public EpochId next() {
        return new EpochId(generation, number + 1);
    }

    @Override
    public int compareTo(EpochId other) {
        return ORDER.compare(this, other);
    }

    /** Whether it stands for the checkpoint from which its generation starts. That is never published, and serves only to count rows. */
    public boolean isOpening() {
        return number == 0;
    }
}
