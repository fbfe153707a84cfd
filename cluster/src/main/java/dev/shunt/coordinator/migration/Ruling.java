package dev.shunt.coordinator.migration;

import dev.shunt.change.Budget;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.ForkChoice;
import dev.shunt.estimate.Judge;
import dev.shunt.estimate.PatchRisk;
import dev.shunt.estimate.SourceFillCost;
import dev.shunt.estimate.sample.KeyScan;
import java.util.List;

/**
 * An estimate, and what speaks against the change.
 *
 * @param forecast without what sources do, though the objections and remedies count that
 * @param hasWideMargin whether a closer look would hardly find an objection
 */
record Ruling(
        Forecast forecast,
        List<Judge.Objection> objections,
        List<String> remedies,
        ForkChoice forks,
        List<KeyScan> scansWanted,
        boolean hasWideMargin,
        long freeDiskBytes) {
    boolean objectsToTraffic() {
        return objections.stream().anyMatch(Judge.Objection::dueToTraffic);
    }

    Ruling whateverTheTraffic() {
        return new Ruling(
                forecast,
                objections.stream()
                        .filter(objection -> !objection.dueToTraffic())
                        .toList(),
                remedies,
                forks,
                scansWanted,
                hasWideMargin,
                freeDiskBytes);
    }

    /** Whatever gets the second copy admitted is a remedy, as that is taken if only it fits. */
    Ruling fallingBackOn(Ruling copying, SourceFillCost fills, Budget budget) {
        Forecast worst = PatchRisk.covering(forecast, copying.forecast);
        return new Ruling(
                worst,
                Judge.objections(fills.addedTo(worst, budget), budget, freeDiskBytes).stream()
                        .map(
                                objection -> objection.dueToTraffic()
                                        ? objection
                                        : objection.noting(
                                                "That allows for building its views anew, should a patch be too much for a node."))
                        .toList(),
                copying.remedies,
                forks,
                scansWanted,
                hasWideMargin,
                freeDiskBytes);
    }

    /** For a change that has been admitted: only a disk that does fill ends it. Room that is not there is not reserved. */
    Ruling whateverTheEstimate() {
        Forecast kept = whateverTheTraffic().objections.isEmpty() ? forecast : forecast.reservingNothing();
        return new Ruling(kept, List.of(), List.of(), forks, scansWanted, hasWideMargin, freeDiskBytes);
    }
}
