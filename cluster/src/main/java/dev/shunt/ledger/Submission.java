package dev.shunt.ledger;

import dev.shunt.admin.Initiator;
import java.util.Optional;

/**
 * Who asked for a migration, when and how.
 *
 * @param token chosen by the client, so that a repeated request finds the migration that it started
 * @param fingerprint of the definitions that were sent, so that the same command, run again, finds it too
 * @param revert whether it is to go back one version
 * @param hold whether only a promotion swaps it in
 */
public record Submission(
        String token,
        String fingerprint,
        String author,
        Optional<String> message,
        Optional<String> commit,
        boolean revert,
        boolean hold,
        long atMillis) {
    public Initiator initiator() {
        return Initiator.of(token);
    }
}
