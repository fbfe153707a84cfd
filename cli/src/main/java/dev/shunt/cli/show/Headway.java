package dev.shunt.cli.show;

import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import java.util.Comparator;
import java.util.List;

/**
 * How far a migration has come. Rows are those read plus those written, and their totals are estimates.
 *
 * @param countedAtMillis when the rows were first seen to stand at this count, as they advance in steps
 */
record Headway(MigrationReport report, long countedAtMillis) {
    /** Until then the estimate knows more than the pace so far, most of which is the start. */
    private static final double SHARE_THAT_SHOWS_THE_PACE = 0.1;

    /** One view's part, or the whole. */
    record Share(String name, long rows, long expected) {
        /** Never all, as only the end of the migration shows that nothing is left. */
        double done() {
            return Math.min(0.99, (double) rows / Math.max(1, expected));
        }

        String inWords() {
            return rows > expected
                    ? Words.amount(rows) + " rows"
                    : Words.amount(rows) + " of about " + Words.amount(expected) + " rows";
        }
    }

    static Headway of(MigrationReport first) {
        return new Headway(first, first.elapsedMillis());
    }

    Headway then(MigrationReport later) {
        return of(later).whole().rows == whole().rows ? new Headway(later, countedAtMillis) : of(later);
    }

    Share whole() {
        Estimate estimate = report.estimate();
        return new Share(
                "Migration " + report.id(), report.rowsDone(_ -> true), estimate.rowsRead() + estimate.rowsWritten());
    }

    /** The largest first, and those that seem to be done last. */
    List<Share> views() {
        return report.estimate().tables().stream()
                .map(table -> new Share(
                        table.name(), report.rowsDone(table.name()::equals), table.rowsRead() + table.rowsWritten()))
                .filter(share -> share.expected > 0)
                .sorted(Comparator.comparing((Share share) -> share.rows >= share.expected)
                        .thenComparingLong(share -> -share.expected))
                .toList();
    }

    /** Such as "410k rows/s against 12k/s arriving; about 8 s left". */
    String outlook() {
        if (report.phase() != Phase.FILLING) {
            return Words.lower(report.phase()).replace('_', ' ');
        } else if (!report.detail().isEmpty()) {
            return report.detail();
        }
        String rate = whole().rows == 0
                ? ""
                : Words.format(
                        "%s rows/s against %s/s arriving; ",
                        Words.amount(1000.0 * whole().rows / Math.max(1, countedAtMillis)),
                        Words.amount(report.estimate().upkeep().arrivingRowsPerSecond()));
        double done = whole().done();
        double seconds = done < SHARE_THAT_SHOWS_THE_PACE ? report.estimate().seconds() : countedAtMillis / done / 1000;
        double left = seconds - report.elapsedMillis() / 1000.0;
        if (left <= 0) {
            return rate + "longer than estimated";
        }
        double bound = report.estimate().upperSeconds();
        return rate + "about " + Words.duration(left) + " left"
                + (seconds > bound ? ", so it will be late: the bound was " + Words.duration(bound) : "");
    }
}
