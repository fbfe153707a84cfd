package dev.shunt.storage.state;

import dev.shunt.storage.checkpoint.Pin;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import dev.shunt.trace.WidenedRun;
import dev.shunt.trace.files.FileRun;
import dev.shunt.trace.files.RunFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which runs in files a shard's spaces hold, and so how much of each file is alive. It pins those files. For one thread at a time. */
final class FileUsage {
    private static final int MOST_SMALL_FILES = 64;

    private final ReplicaFiles replica;
    private final Map<RunFile, Use> files = new LinkedHashMap<>();
    private final List<Pin> unused = new ArrayList<>();
    private boolean filesChanged = true;
    private boolean sharingChanged;

    private static final class Use {
        final RunFile file;
        final Pin pin;
        final Map<FileRun, Integer> holders = new LinkedHashMap<>();
        final Map<FileRun, Integer> frozenHolders = new HashMap<>();
        long liveBytes;

        Use(RunFile file, Pin pin) {
            this.file = file;
            this.pin = pin;
        }

        long deadBytes() {
            return file.bytes() - liveBytes;
        }
    }

    FileUsage(ReplicaFiles replica) {
        this.replica = replica;
    }

    void replace(Space space, List<FileRun> before, List<FileRun> after) {
        var changes = new LinkedHashMap<FileRun, Integer>();
        after.forEach(run -> add(changes, run, 1));
        before.forEach(run -> add(changes, run, -1));
        boolean frozen = space.role() == Space.Role.FROZEN;
        changes.forEach((run, change) -> hold(run, change, frozen));
    }

    private void hold(FileRun run, int change, boolean frozen) {
        Use use = files.computeIfAbsent(run.saved().file(), file -> new Use(file, replica.pin(file.name())));
        filesChanged |= use.holders.isEmpty();
        if (frozen) {
            add(use.frozenHolders, run, change);
        }
        int holders = add(use.holders, run, change);
        if (holders == change || holders == 0) {
            use.liveBytes += Integer.signum(change) * run.saved().bytes();
        } else {
            sharingChanged = true;
        }
        if (use.holders.isEmpty()) {
            unused.add(files.remove(use.file).pin);
            filesChanged = true;
        }
    }

    private static int add(Map<FileRun, Integer> counts, FileRun run, int change) {
        Integer count = counts.merge(run, change, (old, more) -> old + more == 0 ? null : old + more);
        return count == null ? 0 : count;
    }

    List<RunFile> files() {
        return List.copyOf(files.keySet());
    }

    /** Since this was last asked. */
    boolean haveFilesChanged() {
        boolean changed = filesChanged;
        filesChanged = false;
        return changed;
    }

    /** Whether a run has gained or lost a holder, and not its only one, since this was last asked. */
    boolean hasSharingChanged() {
        boolean changed = sharingChanged;
        sharingChanged = false;
        return changed;
    }

    /** Whether a space holds it whose runs must stay as they are. */
    boolean isFrozen(Run run) {
        Run own = ownPartOf(run);
        Use use = own instanceof FileRun filed ? files.get(filed.saved().file()) : null;
        return use != null && use.frozenHolders.containsKey(own);
    }

    /** A widened run shares its other parts with the narrower store. */
    private static Run ownPartOf(Run run) {
        return run instanceof WidenedRun widened ? widened.further() : run;
    }

    /** As {@link MergePolicy} wants it. All its parts must be in files. */
    int holders(Run run) {
        var own = (FileRun) ownPartOf(run);
        Use use = files.get(own.saved().file());
        return use.frozenHolders.containsKey(own) ? MergePolicy.LEFT_ALONE : use.holders.get(own);
    }

    /**
     * The runs that should leave their files, so that those can be deleted. Files that are mostly dead go for as long as over a fifth
     * of all bytes are dead, and the emptier half of the small ones when those are many.
     *
     * @param leaving runs that a merge will take out of their files anyway
     */
    List<FileRun> toMove(long smallBytes, Set<Run> leaving) {
        long excess = -smallBytes / 64;
        var movable = new ArrayList<Use>();
        for (Use use : files.values()) {
            if (use.frozenHolders.isEmpty()) {
                excess += use.deadBytes();
                movable.add(use);
            }
            excess -= use.liveBytes / 4;
        }
        movable.sort(Comparator.comparingDouble(use -> (double) use.liveBytes / use.file.bytes()));
        var runs = new ArrayList<FileRun>();
        var small = new ArrayList<Use>();
        for (Use use : movable) {
            if (excess > 0 && use.deadBytes() > use.liveBytes) {
                excess -= use.deadBytes();
                runs.addAll(use.holders.keySet());
            } else if (use.liveBytes < smallBytes / 4 && !leaving.containsAll(use.holders.keySet())) {
                small.add(use);
            }
        }
        if (small.size() > MOST_SMALL_FILES) {
            small.sort(Comparator.comparingLong(use -> use.liveBytes));
            small.subList(0, small.size() - MOST_SMALL_FILES / 2).forEach(use -> runs.addAll(use.holders.keySet()));
        }
        return runs;
    }

    /** Not before an epoch's end, as it may drop one space and then put the same runs into another. */
    void releaseUnused() {
        unused.forEach(Pin::close);
        unused.clear();
    }

    void close() {
        releaseUnused();
        files.values().forEach(use -> use.pin.close());
        files.clear();
    }
}
