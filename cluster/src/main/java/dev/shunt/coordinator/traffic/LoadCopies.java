package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.ledger.Step;
import dev.shunt.load.LoadUploader;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.WritePart;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the copies of a load's files while its commit waits, which may be for minutes, and makes those that are missing. A count
 * stands only while each holder is the process that was asked, since one that restarts may have another disk.
 */
final class LoadCopies {
    private static final Logger LOG = LoggerFactory.getLogger(LoadCopies.class);

    private static final Duration CHECK_AFTER = Duration.ofSeconds(2);
    private static final long CHECKED_BYTES_EACH_MILLISECOND = 20_000;

    /** @param files by their numbers */
    private record Count(List<LoadFile> files, Set<NodeId> holders, Map<NodeId, Long> incarnations) {}

    private final LeaderTerm term;
    private final Roster roster;
    private final LoadKeeper loads;
    private final Map<Long, Count> counts = new HashMap<>();
    private final Set<Long> beingCounted = new HashSet<>();

    LoadCopies(LeaderTerm term, Roster roster, LoadKeeper loads) {
        this.term = term;
        this.roster = roster;
        this.loads = loads;
    }

    /** Whether the part may go into the log now. If not, a count is under way, or a disk is full. */
    boolean areKnown(WritePart part) {
        Optional<LoadManifest> uncounted = openLoadOf(part).filter(load -> !hasCount(load));
        uncounted.filter(_ -> !roster.isDiskFull(0)).ifPresent(this::count);
        return uncounted.isEmpty();
    }

    /** A part whose copies {@link #areKnown}, with the holders that were found. */
    WritePart asCounted(WritePart part) {
        return openLoadOf(part)
                .map(load -> part.with(load.heldAs(counts.get(load.load()).files)))
                .orElse(part);
    }

    void forgetClosedLoads() {
        counts.keySet().removeIf(load -> !term.ledger().loads().openLoads().contains(load));
    }

    /** The ledger has decided on any other, or will refuse it. */
    private Optional<LoadManifest> openLoadOf(WritePart part) {
        return part.load().filter(load -> term.ledger().loads().openLoads().contains(load.load()));
    }

    private boolean hasCount(LoadManifest load) {
        Count count = counts.get(load.load());
        Map<NodeId, Long> now = incarnations();
        return count != null
                && count.files.size()
                        == load.slices().stream().mapToInt(List::size).sum()
                && count.holders.stream()
                        .allMatch(node -> now.containsKey(node) && now.get(node).equals(count.incarnations.get(node)));
    }

    private void count(LoadManifest manifest) {
        long load = manifest.load();
        if (!beingCounted.add(load)) {
            return;
        }
        counts.remove(load);
        Map<NodeId, Long> asked = incarnations();
        term.await(
                uploader().confirm(load, manifest.files().toList()),
                files -> {
                    beingCounted.remove(load);
                    Set<NodeId> holders = files.stream()
                            .flatMap(file -> file.holders().stream())
                            .collect(Collectors.toSet());
                    var count = new Count(files, holders, asked);
                    counts.put(load, count);
                    long bytes = files.stream().mapToLong(LoadFile::bytes).sum();
                    term.loop()
                            .schedule(
                                    CHECK_AFTER.plusMillis(bytes / CHECKED_BYTES_EACH_MILLISECOND),
                                    () -> checkIfWaiting(load, count));
                },
                failure -> {
                    LOG.warn("giving up load {}, which cannot get enough copies: {}", load, failure.getMessage());
                    term.afterwards(term.append(new Step.AbandonLoad(load)), () -> beingCounted.remove(load));
                });
    }

    /** The gateway has had the copies read just before it asked to commit. */
    private void checkIfWaiting(long load, Count count) {
        if (!term.hasEnded() && count.equals(counts.get(load))) {
            term.afterwards(uploader().check(count.files, term.shape(), roster.usable()), () -> counts.remove(load));
        }
    }

    private LoadUploader uploader() {
        return new LoadUploader(
                term.loop(), term.keyReader().files(), request -> term.loop().submit(() -> loads.route(request)));
    }

    private Map<NodeId, Long> incarnations() {
        var all = new HashMap<NodeId, Long>();
        roster.reports().forEach((node, report) -> all.put(node, report.incarnation()));
        return all;
    }
}
