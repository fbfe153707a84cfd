package dev.shunt.ledger;

import dev.shunt.protocol.WriteResult;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;

/**
 * Whether a step took effect, and for {@link Step.AcceptWrites}, what became of each piece.
 *
 * @param failure what applying it threw. It is void then, and would be so again
 */
public record Verdict(
        boolean applied, List<WriteResult> writes, @Since(5) Optional<String> failure) {
    static final Verdict APPLIED = new Verdict(true, List.of());
    static final Verdict VOID = new Verdict(false, List.of());

    public Verdict(boolean applied, List<WriteResult> writes) {
        this(applied, writes, Optional.empty());
    }
}
