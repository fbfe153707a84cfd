package dev.shunt.engine.build;

import dev.shunt.dataflow.Source;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.planner.wiring.SharedLookups;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which passes are served by one scan: those of one source, and those that are {@linkplain Kinship akin}. Every node decides
 * alike. A paced migration's akin passes stay apart, as its pace was worked out from the rows that each reads alone.
 */
public final class SharedScans {
    /**
     * Only backfills that agree in this share anything. Migrations do not, as each has its own pace and may be cancelled alone. Nor do
     * resumed backfills, as each has its own snapshot and its own points.
     */
    private record Party(int migration, long cohort, Optional<BackfillId> resumed) {}

    private record SameSource(Party party, Backfill.Pass pass) {}

    private record Akin(Party party, Kinship kinship) {}

    private final ScanGrant grant;

    public SharedScans(ScanGrant grant) {
        this.grant = grant;
    }

    /**
     * Leaves out those that had better wait for an akin one of their {@linkplain BackfillStages stage}. Nothing waits for ever, as that one itself waits only for earlier stages.
     *
     * @param ready those that can start
     * @param waiting those whose sources are not whole yet
     * @param all the dataflow's
     */
    public List<BackfillStart> worthStarting(
            List<BackfillStart> ready, List<BackfillStart> waiting, List<BackfillStart> all) {
        if (ready.isEmpty() || waiting.isEmpty()) {
            return ready;
        }
        var kins = new HashMap<BackfillId, Akin>();
        all.forEach(start -> kinOfDearestPass(start)
                .ifPresent(kin -> kins.put(start.backfill().id(), kin)));
        var stages = new BackfillStages<>(backfillsOf(all), kins);
        Set<BackfillId> deferred = stages.deferred(backfillsOf(ready), backfillsOf(waiting));
        return ready.stream()
                .filter(start -> !deferred.contains(start.backfill().id()))
                .toList();
    }

    private static List<Backfill> backfillsOf(List<BackfillStart> starts) {
        return starts.stream().map(BackfillStart::backfill).toList();
    }

    private Optional<Akin> kinOfDearestPass(BackfillStart start) {
        return start.backfill().passes().stream()
                .max(Comparator.comparingLong(pass -> pass.source().stores().count()))
                .flatMap(pass -> kinOf(sourceOf(start, pass)));
    }

    private SameSource sourceOf(BackfillStart start, Backfill.Pass pass) {
        BackfillId id = start.backfill().id();
        return new SameSource(
                new Party(
                        grant.migrationOf(id.fill()),
                        pass.whole() ? 0 : start.cohort(),
                        Optional.of(id).filter(_ -> start.resumes())),
                pass);
    }

    private Optional<Akin> kinOf(SameSource source) {
        return Kinship.of(source.pass)
                .filter(_ -> !grant.paced().contains(source.party.migration))
                .map(kinship -> new Akin(source.party, kinship));
    }

    /** All passes of the backfills that start in one epoch, scan by scan. */
    List<List<ScanPlan.Member>> of(List<BackfillStart> starting, Map<BackfillId, RunningBackfill> running) {
        var bySource = new LinkedHashMap<SameSource, List<ScanPlan.Member>>();
        for (BackfillStart start : starting) {
            List<Backfill.Pass> passes = start.backfill().passes();
            for (int number = 0; number < passes.size(); number++) {
                bySource.computeIfAbsent(sourceOf(start, passes.get(number)), _ -> new ArrayList<>())
                        .add(new ScanPlan.Member(running.get(start.backfill().id()), number));
            }
        }
        var scans = new ArrayList<List<ScanPlan.Member>>();
        var byKin = new HashMap<Akin, List<ScanPlan.Member>>();
        bySource.forEach((source, members) -> kinOf(source)
                .map(kin -> byKin.putIfAbsent(kin, members))
                .filter(earlier -> canShare(earlier, members))
                .ifPresentOrElse(earlier -> earlier.addAll(members), () -> scans.add(members)));
        return scans;
    }

    /** A scan has one pass of a backfill at most, so that each of its pieces lies in one range. */
    private static boolean canShare(List<ScanPlan.Member> some, List<ScanPlan.Member> others) {
        List<ScanPlan.Member> all =
                Stream.concat(some.stream(), others.stream()).toList();
        List<Source> sources =
                all.stream().map(member -> member.pass().source()).toList();
        return all.stream().map(ScanPlan.Member::backfill).distinct().count() == all.size()
                && SharedLookups.fit(sources);
    }
}
