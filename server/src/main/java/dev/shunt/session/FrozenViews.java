package dev.shunt.session;

import dev.shunt.database.Freeze;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Locale;

/** What a statement is told when it reads a view that is being rebuilt. */
final class FrozenViews {
    private FrozenViews() {}

    /** Warns of each frozen view among the names that a statement reads. Throws if others are fresh. */
    static void admit(List<String> names, Freeze freeze, Client client) {
        List<String> frozen = names.stream().filter(freeze.views()::contains).toList();
        if (frozen.isEmpty()) {
            return;
        }
        names.stream().filter(name -> !frozen.contains(name)).findFirst().ifPresent(fresh -> {
            throw new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE,
                    "%s, so one statement cannot combine it with \"%s\", which is fresh; read them apart, or wait"
                            .formatted(describe(frozen.getFirst(), freeze), fresh));
        });
        double seconds = freeze.secondsLeft(System.currentTimeMillis());
        String outlook =
                seconds > 0 ? String.format(Locale.ROOT, "about %.1f s to go", seconds) : "later than estimated";
        frozen.forEach(view -> client.warn(SqlState.CATCHING_UP, describe(view, freeze) + "; " + outlook));
    }

    private static String describe(String view, Freeze freeze) {
        return "view \"" + view + "\" is catching up, and stands at commit point "
                + freeze.point().position();
    }
}
