package dev.shunt.ledger;

import dev.shunt.admin.ExpiryState;
import dev.shunt.database.Database.Outcome;
import dev.shunt.protocol.WritePart;
import java.util.List;
import java.util.Optional;

/** Keeps a row that may have expired from being written again, as it would then be added to its totals twice. */
final class ExpiryFence {
    private String text = "";
    private Optional<ExpiryState> parsed = Optional.empty();

    Optional<Outcome> refusalOf(List<WritePart.Oldest> written, SourceOffsets offsets) {
        String latest = offsets.latestText(ExpiryState.NAME);
        if (!latest.equals(text)) {
            parsed = ExpiryState.parse(latest);
            text = latest;
        }
        return written.stream()
                .flatMap(row -> parsed
                        .flatMap(state -> state.frontierOf(row.table(), row.store()))
                        .filter(frontier -> row.position() < frontier.position())
                        .<Outcome>map(frontier -> new Outcome.Late(row.table(), row.position(), frontier.position()))
                        .stream())
                .findFirst();
    }
}
