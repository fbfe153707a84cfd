package dev.shunt.ledger;

import dev.shunt.protocol.WriteResult;
import java.util.List;

/** Whether a step took effect, and for {@link Step.AcceptWrites}, what became of each piece. */
public record Verdict(boolean applied, List<WriteResult> writes) {
    static final Verdict APPLIED = new Verdict(true, List.of());
    static final Verdict VOID = new Verdict(false, List.of());
}
