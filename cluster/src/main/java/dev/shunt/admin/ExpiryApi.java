package dev.shunt.admin;

import dev.shunt.security.Role;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The expiry of rows, by their tables' retention. */
public interface ExpiryApi {
    /** Takes the nodes' clocks at their word, so that all expires which is due by them. */
    Procedure<Procedure.Empty, Report> CONFIRM =
            new Procedure<>("confirm_expiry", Role.ADMIN, Procedure.Empty.class, Report.class);

    /**
     * @param paused whether nothing expires, as the cluster was restored
     * @param heldBackSeconds by how much the clocks are ahead of the time that rows expire by
     */
    @Since(6)
    record Report(boolean paused, double heldBackSeconds, List<TableReport> tables) {
        /** Less comes of any restart, and only keeps rows a little longer. */
        public static final double NOTABLE_SECONDS = 60;

        /** What an operator should do, if anything. */
        public Optional<String> advice() {
            if (paused) {
                return Optional.of(
                        "Nothing expires, as this cluster was restored. To go on, run shunt confirm-expiry.");
            }
            return Optional.of(String.format(
                            Locale.ROOT,
                            "Rows expire %,.0f s late: the clocks have jumped, or all nodes were down. If the clocks are right, run shunt confirm-expiry.",
                            heldBackSeconds))
                    .filter(_ -> heldBackSeconds >= NOTABLE_SECONDS);
        }
    }

    /**
     * @param frontier rows before this time cannot be written, and are gone or about to be
     * @param frontierByClocks where that would stand by the nodes' clocks
     * @param lagSeconds how far the oldest row that is left lies behind the frontier
     * @param obstacle why its rows do not expire just now
     */
    record TableReport(
            String table,
            String column,
            String period,
            Optional<String> frontier,
            Optional<String> frontierByClocks,
            long expiredRows,
            double lagSeconds,
            Optional<String> obstacle) {}
}
