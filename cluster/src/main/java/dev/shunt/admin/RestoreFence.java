package dev.shunt.admin;

import dev.shunt.algebra.SourceFile;
import dev.shunt.planner.GraphVersion;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Fences a restore's migrations, each of which replaces the whole graph. Its token names the marker that the live graph must
 * have, or says that the graph must be empty. Every run has a marker of its own, so one that was suspended can change
 * nothing once another has taken over.
 */
public final class RestoreFence {
    public static final String REFUSAL =
            "Another run has taken this restore over, or the graph was changed meanwhile. This run changes nothing more.";

    private static final String PREFIX = Initiator.RESTORE.token("on-");
    private static final String EMPTY_GRAPH = PREFIX + "nothing-";

    private RestoreFence() {}

    /** Without a marker, it is for an empty graph. */
    public static String newToken(Optional<SourceFile> marker) {
        return marker.map(RestoreFence::prefixFor).orElse(EMPTY_GRAPH) + UUID.randomUUID();
    }

    /** That of the migration with which a run ends. By it another run tells a finished restore from one that was given up. */
    public static String lastToken(SourceFile marker) {
        return prefixFor(marker) + "last";
    }

    /** Whether a migration with this token may begin on that version.  */
    public static boolean admits(String token, GraphVersion live) {
        if (token.startsWith(EMPTY_GRAPH)) {
            return live.catalog().tables().isEmpty() && live.views().isEmpty();
        }
        return !token.startsWith(PREFIX) || live.sources().stream().anyMatch(file -> token.startsWith(prefixFor(file)));
    }

    /**
     * Why a migration with this token may not lead to that version. A restore would undo anybody else's edits, so those must
     * end it, by dropping its tables. Nor may they bring one of those back.
     */
    public static Optional<String> refusalOfEdits(String token, GraphVersion next) {
        return RestoreTable.MARKER
                .nameIn(next.sources())
                .or(() -> RestoreTable.GATE.nameIn(next.sources()))
                .filter(_ -> Initiator.of(token) != Initiator.RESTORE)
                .map(table -> "Nothing was changed: %s.".formatted(unfinished(table)));
    }

    public static String unfinished(String table) {
        return ("the table %s marks a restore as unfinished. Run shunt restore again; or, to keep the cluster as it is,"
                        + " apply its graph without any %s or %s table")
                .formatted(table, RestoreTable.MARKER.nameFor("*"), RestoreTable.GATE.nameFor("*"));
    }

    private static String prefixFor(SourceFile marker) {
        return PREFIX + Expectation.fingerprintOf(List.of(marker)) + "-";
    }
}
