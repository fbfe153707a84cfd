package dev.shunt.planner;

/** A valid change that will not be carried out. The message says why, and what to do instead. */
public final class Refusal extends RuntimeException {
    public Refusal(String message) {
        super(message, null, false, false);
    }
}
