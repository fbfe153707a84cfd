package dev.shunt.session;

import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Standing;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.dataflow.Catalog;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** What a query and FLUSH are told of the tables and views that are not whole and current. */
final class ReadWarnings {
    private ReadWarnings() {}

    /**
     * Warns of each of these that needs it. Throws if they stand at different points.
     *
     * @param seesInputs whether the user may know what a view reads
     */
    static void give(List<String> names, Snapshot snapshot, Client client, boolean seesInputs) {
        requireOnePoint(names, snapshot);
        for (String name : names) {
            for (Standing standing : List.of(Standing.ofStores(name, snapshot), Standing.ofSources(name, snapshot))) {
                warningOf(name, standing, seesInputs).ifPresent(text -> client.warn(SqlState.CATCHING_UP, text));
            }
        }
        snapshot.secondsLate()
                .filter(_ -> !names.isEmpty())
                .ifPresent(seconds -> client.warn(
                        SqlState.CATCHING_UP,
                        "all tables and views are catching up: commit point %d lacks writes that were acknowledged %d s ago; see shunt status"
                                .formatted(snapshot.point().position(), seconds)));
    }

    /** Those that FLUSH waits for: they are behind a large transaction, or are set aside and have yet to catch up. */
    static List<String> catchingUp(Snapshot snapshot) {
        Set<String> loading =
                snapshot.unfinishedLoad().map(UnfinishedLoad::affected).orElse(Set.of());
        return snapshot.setAside().isEmpty() && snapshot.outdatedViews().isEmpty() && loading.isEmpty()
                ? List.of()
                : snapshot.catalog().relations().keySet().stream()
                        .filter(name -> loading.contains(name)
                                || snapshot.setAside(name)
                                        .filter(SetAside::isCatchingUp)
                                        .isPresent())
                        .sorted()
                        .toList();
    }

    /** Those that FLUSH only names, as they may take hours. A stale table has all that was acknowledged, and a read of it warns. */
    static List<String> rebuildingOrUncopied(Snapshot snapshot) {
        return snapshot.freeze().isEmpty() && snapshot.uncopiedTables().isEmpty()
                ? List.of()
                : snapshot.catalog().relations().keySet().stream()
                        .filter(name -> !name.startsWith(Catalog.held(""))
                                && !snapshot.catalog().isIndex(name))
                        .filter(name -> switch (Standing.of(name, snapshot)) {
                            case Standing.Partial _ -> true;
                            case Standing.Earlier _ -> snapshot.setAside(name).isEmpty();
                            case Standing.Current _, Standing.Resuming _, Standing.Stale _, Standing.Unreadable _ ->
                                false;
                        })
                        .sorted()
                        .toList();
    }

    static String stale(String name) {
        return "\"%s\" may lack its origin's latest changes".formatted(name);
    }

    private static Optional<String> warningOf(String name, Standing standing, boolean seesInputs) {
        String cause = standing.shortfall()
                .filter(_ -> seesInputs)
                .map(why -> ": " + why)
                .orElse("");
        return switch (standing) {
            // Reading one that is unreadable fails.
            case Standing.Current _, Standing.Resuming _, Standing.Unreadable _ -> Optional.empty();
            case Standing.Stale _ -> Optional.of(stale(name) + cause);
            case Standing.Partial _ -> Optional.of("\"%s\" is catching up, and may lack rows%s".formatted(name, cause));
            case Standing.Earlier(Freeze freeze, boolean isBehind) -> {
                double seconds = freeze.secondsLeft(System.currentTimeMillis());
                String late = isBehind ? "a write changed too many of its rows at once" : "later than estimated";
                yield Optional.of(freeze.describe(name) + "; "
                        + (seconds > 0 ? String.format(Locale.ROOT, "about %.1f s to go", seconds) : late));
            }
        };
    }

    private static void requireOnePoint(List<String> names, Snapshot snapshot) {
        for (String frozen : names) {
            snapshot.freezeOf(frozen)
                    .ifPresent(freeze -> names.stream()
                            .filter(name ->
                                    !snapshot.freezeOf(name).map(Freeze::point).equals(Optional.of(freeze.point())))
                            .findFirst()
                            .ifPresent(fresh -> {
                                throw new SqlException(
                                        SqlState.NOT_IN_PREREQUISITE_STATE,
                                        "%s, so one statement cannot combine it with \"%s\", which is %s; read them apart, or wait"
                                                .formatted(
                                                        freeze.describe(frozen),
                                                        fresh,
                                                        snapshot.setAside(fresh).isEmpty()
                                                                ? "fresh"
                                                                : "at another point"));
                            }));
        }
    }
}
