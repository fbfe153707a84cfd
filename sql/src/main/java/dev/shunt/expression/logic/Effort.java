package dev.shunt.expression.logic;

/** Bounds one proof. It counts steps and not time, so that every node reaches the same verdict. */
final class Effort {
    private static final int STEPS = 500_000;

    private int spent;

    static final class Exhausted extends RuntimeException {
        Exhausted() {
            super(null, null, false, false);
        }
    }

    void spend(int steps) {
        spent += steps;
        if (spent > STEPS) {
            throw new Exhausted();
        }
    }
}
