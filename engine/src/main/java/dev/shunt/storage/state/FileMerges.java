package dev.shunt.storage.state;

import dev.shunt.batch.Sizes;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import dev.shunt.trace.WidenedRun;
import dev.shunt.trace.files.FileRun;
import dev.shunt.work.MergePacing;
import dev.shunt.work.WorkMonitor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps a shard's runs and files few. It has at most one job of small merges and one of large ones, so that the runs of the last
 * checkpoints do not pile up behind a merge that takes a minute. For one thread at a time.
 */
final class FileMerges {
    /** For so long after a failure, as for want of room, only smaller merges are tried. */
    private static final int SEALS_OF_CAUTION = 200;

    /** A minute or two, which few backfills outlast. No other large merge starts meanwhile. */
    private static final int MOST_SEALS_HELD = 240;

    private final FileMaker files;
    private final StateResources resources;
    private final FileUsage usage;
    private final Lane small;
    private final Lane large;
    private final List<Lane> lanes;
    private final Set<Run> busy = new HashSet<>();

    /** The runs that wait for the large lane. */
    private final Map<Space, Set<Run>> awaited = new HashMap<>();

    private static final class Lane {
        final Executor executor;

        /** The spaces that may have a merge for it. */
        final Set<Space> candidates = new LinkedHashSet<>();

        volatile MergeJob job;
        long mostRunBytes = Long.MAX_VALUE;
        int cautiousSeals;

        /** For how many seals its job has been done, and not been collected. */
        final AtomicInteger sealsHeld = new AtomicInteger();

        Lane(Executor executor) {
            this.executor = executor;
        }
    }

    FileMerges(FileMaker files, StateResources resources, FileUsage usage) {
        this.files = files;
        this.resources = resources;
        this.usage = usage;
        small = new Lane(resources.smallMerges());
        large = new Lane(resources.largeMerges());
        lanes = List.of(large, small);
    }

    /** Its runs in files have changed, or it has been dropped. */
    void reconsider(Space space) {
        small.candidates.add(space);
        large.candidates.add(space);
    }

    /** Safe from any thread. */
    boolean hasResults() {
        return lanes.stream()
                .filter(lane -> lane.sealsHeld.get() == 0)
                .map(lane -> lane.job)
                .anyMatch(job -> job != null && job.isDone());
    }

    void collect(Set<Space> spaces, Consumer<Replacements> taker) {
        for (Lane lane : lanes) {
            boolean isDone = lane.job != null && lane.job.isDone();
            if (isDone && lane == large && lane.sealsHeld.get() < MOST_SEALS_HELD && wouldBeLost(lane.job)) {
                lane.sealsHeld.incrementAndGet();
            } else if (isDone) {
                try (MergeJob job = lane.job) {
                    lane.job = null;
                    lane.sealsHeld.set(0);
                    job.inputs().forEach(busy::remove);
                    job.replacements().ifPresentOrElse(taker, () -> {
                        lane.mostRunBytes =
                                job.inputs().mapToLong(Run::bytes).max().orElseThrow() / 2;
                        lane.cautiousSeals = SEALS_OF_CAUTION;
                        spaces.forEach(this::reconsider);
                    });
                }
            }
        }
    }

    /** Whether a backfill's snapshot has meanwhile frozen most of its rows, which would have to be merged and sent again. */
    private boolean wouldBeLost(MergeJob job) {
        return job.replacements().isPresent()
                && job.inputs()
                                .mapToLong(run -> usage.isFrozen(run) ? run.bytes() : -run.bytes())
                                .sum()
                        > 0;
    }

    void start(Map<Space, SpaceContents> spaces) {
        if (usage.hasSharingChanged()) {
            spaces.keySet().forEach(this::reconsider);
        }
        for (Lane lane : lanes) {
            if (lane.cautiousSeals > 0 && --lane.cautiousSeals == 0) {
                lane.mostRunBytes = Long.MAX_VALUE;
                lane.candidates.addAll(spaces.keySet());
            }
            if (lane.job == null && !lane.candidates.isEmpty()) {
                List<Merge> merges = choose(lane, spaces);
                if (!merges.isEmpty()) {
                    lane.job = new MergeJob(
                            merges,
                            files,
                            resources,
                            lane.executor,
                            lane.equals(large) ? MergePacing.OF_NODE.newMonitor() : WorkMonitor.NONE);
                }
            }
        }
    }

    private List<Merge> choose(Lane lane, Map<Space, SpaceContents> spaces) {
        var chosen = new ArrayList<Merge>();
        long room = 8 * resources.smallBytes();
        for (Iterator<Space> each = lane.candidates.iterator(); each.hasNext() && room > 0; ) {
            Space space = each.next();
            each.remove();
            SpaceContents contents = spaces.getOrDefault(space, SpaceContents.NONE);
            Set<Run> spared = lane == small ? findAwaited(space, contents) : Set.of();
            Predicate<Run> mayBeMerged = run ->
                    run.bytes() <= lane.mostRunBytes && (lane == large || isUrgent(run)) && !spared.contains(run);
            for (Merge merge : due(space, contents, mayBeMerged)) {
                if (merge.runs().stream().allMatch(this::isUrgent) == (lane == small)) {
                    room -= take(merge, chosen);
                }
            }
        }
        var spared = new HashSet<>(busy);
        awaited.values().forEach(spared::addAll);
        for (FileRun run : usage.toMove(resources.smallBytes(), spared)) {
            if (room > 0
                    && run.bytes() <= lane.mostRunBytes
                    && isSmall(run) == (lane == small)
                    && !spared.contains(run)) {
                room -= take(Merge.move(run), chosen);
            }
        }
        return chosen;
    }

    private List<Merge> due(Space space, SpaceContents contents, Predicate<Run> mayBeMerged) {
        Sizes sizes = resources.sizes();
        return MergePolicy.due(
                space,
                contents,
                run -> isInFiles(run) && !busy.contains(run) && mayBeMerged.test(run)
                        ? usage.holders(run)
                        : MergePolicy.LEFT_ALONE,
                sizes.mergedRuns(),
                sizes.blockRows());
    }

    /**
     * Notes the runs that a large merge is due to take. Merging or moving the small ones meanwhile would write and send their rows once
     * more. The urgent runs at its end are not among them, as checkpoints keep adding to those.
     */
    private Set<Run> findAwaited(Space space, SpaceContents contents) {
        var runs = new HashSet<Run>();
        for (Merge merge : due(space, contents, run -> run.bytes() <= large.mostRunBytes)) {
            merge.runs().reversed().stream().dropWhile(this::isUrgent).forEach(runs::add);
        }
        awaited.compute(space, (_, _) -> runs.isEmpty() ? null : runs);
        return runs;
    }

    /** A backfill's runs may each be small, but are many. They go to the large lane, which gives way to epochs and to other backfills. */
    private boolean isUrgent(Run run) {
        return isSmall(run)
                && !(run instanceof FileRun filed
                        && FileMaker.isOfABackfill(filed.saved().file()));
    }

    private boolean isSmall(Run run) {
        return run.bytes() <= resources.smallBytes() / 4;
    }

    private static boolean isInFiles(Run run) {
        return run instanceof FileRun
                || (run instanceof WidenedRun widened && isInFiles(widened.narrower()) && isInFiles(widened.further()));
    }

    /** Returns how many bytes that adds to the job. */
    private long take(Merge merge, List<Merge> chosen) {
        if (merge.runs().stream().anyMatch(busy::contains)) {
            return 0;
        }
        busy.addAll(merge.runs());
        chosen.add(merge);
        return merge.bytes();
    }

    void close() {
        for (Lane lane : lanes) {
            if (lane.job != null) {
                lane.job.close();
                lane.job = null;
            }
        }
    }
}
