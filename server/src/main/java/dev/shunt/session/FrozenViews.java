package dev.shunt.session;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.Snapshot;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a statement is told when it reads a view that is being rebuilt. */
final class FrozenViews {
    private FrozenViews() {}

    /** Warns of each frozen view among the names that a statement reads. Throws if others are fresh. */
    static void admit(List<String> names, Snapshot snapshot, Client client) {
        names.stream()
                .flatMap(name -> snapshot.freezeOf(name).stream())
                .findFirst()
                .ifPresent(freeze -> admit(names, freeze, snapshot, client));
    }

    /** The earliest point at which any of these stands. */
    static CommitPoint pointOf(Stream<String> names, Snapshot snapshot) {
        return names.flatMap(name -> snapshot.freezeOf(name).stream())
                .map(Freeze::point)
                .min(Comparator.naturalOrder())
                .orElse(snapshot.point());
    }

    /** The tables and views that are behind a large transaction, or are set aside and have yet to catch up. */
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

    private static void admit(List<String> names, Freeze freeze, Snapshot snapshot, Client client) {
        List<String> frozen = names.stream()
                .filter(name -> snapshot.freezeOf(name).map(Freeze::point).equals(Optional.of(freeze.point())))
                .toList();
        names.stream().filter(name -> !frozen.contains(name)).findFirst().ifPresent(fresh -> {
            throw new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE,
                    "%s, so one statement cannot combine it with \"%s\", which is %s; read them apart, or wait"
                            .formatted(
                                    describe(frozen.getFirst(), freeze),
                                    fresh,
                                    snapshot.setAside(fresh).isEmpty() ? "fresh" : "at another point"));
        });
        double seconds = freeze.secondsLeft(System.currentTimeMillis());
        String late =
                snapshot.setAside(frozen.getFirst()).filter(SetAside::isBehind).isPresent()
                        ? "a write changed too many of its rows at once"
                        : "later than estimated";
        String outlook = seconds > 0 ? String.format(Locale.ROOT, "about %.1f s to go", seconds) : late;
        frozen.forEach(view -> client.warn(SqlState.CATCHING_UP, describe(view, freeze) + "; " + outlook));
    }

    private static String describe(String view, Freeze freeze) {
        return "view \"" + view + "\" is catching up, and stands at commit point "
                + freeze.point().position();
    }
}
