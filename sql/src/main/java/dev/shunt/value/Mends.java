package dev.shunt.value;

/**
 * Whether this process reads times and patterns as feature level 5 does. Below that level a node must read them as the release before,
 * mistakes and all: a node of that release may yet have to retract the rows that this one has computed.
 */
public final class Mends {
    public static final int LEVEL = 5;

    private static volatile boolean inForce = true;

    private Mends() {}

    public static boolean areInForce() {
        return inForce;
    }

    /** For a node that starts below that level, before it computes anything. */
    public static void withhold() {
        inForce = false;
    }

    /** Once the stores that they would change have been set aside. */
    public static void enact() {
        inForce = true;
    }
}
