package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.SourceFile;
import dev.shunt.client.AdminClient;
import dev.shunt.sql.parse.RenamingComments;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A coordinator of 0.5 takes "split from" and "merged with" for prose, so it would leave the values behind instead of refusing. */
final class OlderCoordinator {
    /** Spares nearly every apply from being parsed here. */
    private static final Pattern MOVE = Pattern.compile("(?i)/\\*\\s*(split\\s+from|merged\\s+with)\\s");

    private OlderCoordinator() {}

    static Optional<Problem> objectionTo(PlanRequest request, AdminClient client) {
        List<SourceFile> moving = request.sources().stream()
                .filter(file -> MOVE.matcher(file.text()).find())
                .toList();
        // A status has this part from feature level 6 on, which a move needs too.
        if (moving.isEmpty() || client.status().writes().isPresent()) {
            return Optional.empty();
        }
        var live = new GraphText(client.liveSources());
        List<Renaming> old = RenamingComments.movesIn(live.files());
        return RenamingComments.movesIn(moving).stream()
                .filter(move -> live.isTable(move.formerName()) && !old.contains(move))
                .findFirst()
                .map(move -> new Problem(
                        Problem.Kind.REFUSED,
                        ("\"%s\" at %s needs feature level 6. Nothing was changed."
                                        + " Start all nodes with the new release, and end any hold with shunt upgrade --finish.")
                                .formatted(move.kind().words(), move.table())));
    }
}
