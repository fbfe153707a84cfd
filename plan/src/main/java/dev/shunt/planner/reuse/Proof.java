package dev.shunt.planner.reuse;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** What a rule could show, or else the premise that it lacked, in words for the person who made the edit. */
sealed interface Proof<T> {
    record Proven<T>(T value) implements Proof<T> {}

    record Unproven<T>(String premise) implements Proof<T> {}

    static <T> Proof<T> of(Optional<T> value, String premise) {
        return value.<Proof<T>>map(Proven::new).orElseGet(() -> new Unproven<>(premise));
    }

    /** The least of those that are proven, or else the first that is not. {@code ifNone} is for an empty list. */
    static <T> Proof<T> least(List<Proof<T>> proofs, Comparator<T> order, String ifNone) {
        Optional<T> least =
                proofs.stream().flatMap(proof -> proof.toOptional().stream()).min(order);
        return least.isPresent() || proofs.isEmpty() ? of(least, ifNone) : proofs.getFirst();
    }

    default Optional<T> toOptional() {
        return this instanceof Proven<T>(T value) ? Optional.of(value) : Optional.empty();
    }

    default <U> Proof<U> map(Function<T, U> next) {
        return switch (this) {
            case Proven<T>(T value) -> new Proven<>(next.apply(value));
            case Unproven<T>(String premise) -> new Unproven<>(premise);
        };
    }
}
