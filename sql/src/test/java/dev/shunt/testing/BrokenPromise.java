package dev.shunt.testing;

/** The only failure that the test of a known bug excuses, by {@code withExceptions}. A failure of its set-up then still fails the build. */
public final class BrokenPromise extends AssertionError {
    private static final long serialVersionUID = 1;

    private BrokenPromise(AssertionError cause) {
        super(cause.getMessage(), cause);
    }

    /** Runs the assertion that the bug breaks. */
    public static void promised(Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError broken) {
            throw new BrokenPromise(broken);
        }
    }
}
