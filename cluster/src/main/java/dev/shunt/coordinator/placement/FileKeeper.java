package dev.shunt.coordinator.placement;

import dev.shunt.coordinator.term.FileCopies;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.load.FileCopier;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.LoadFile;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Until a checkpoint holds a committed load, its files are all there is of it. This keeps as many whole copies of each as a
 * shard has replicas. It puts nothing in the log, so a new coordinator asks the nodes again.
 */
public final class FileKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(FileKeeper.class);

    private static final Duration INTERVAL = Duration.ofSeconds(1);
    /** A node whose disk hangs still answers pings, so the transport alone would wait for it for ever. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final int COPIES_AT_ONCE = 4;
    /** Most files are in a checkpoint by then, and are spared being read. */
    private static final Duration VERIFY_AFTER = Duration.ofSeconds(10);

    private static final long VERIFIED_BYTES_EACH_MILLISECOND = 8_000;

    private record Copy(LoadFile file, FileStock on) {}

    private final LeaderTerm term;
    private final Roster roster;
    private final FileCopier copier;
    /** Of the nodes that are up. */
    private final SortedMap<NodeId, FileStock> stocks = new TreeMap<>();

    private final Deque<Copy> toMake = new ArrayDeque<>();
    private final Set<FileStock> receiving = new HashSet<>();
    private final Deque<Copy> toVerify = new ArrayDeque<>();
    private Set<LoadFile.Name> needed = Set.of();
    private boolean verifying;
    private long plannedForShape;
    private Duration nextPlan;
    private Duration nextVerification;

    public FileKeeper(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
        copier = new FileCopier(term.transport());
        nextPlan = term.loop().now();
        nextVerification = nextPlan;
    }

    public void review() {
        Duration now = term.loop().now();
        if (now.compareTo(nextPlan) >= 0 || plannedForShape != term.shape().version()) {
            nextPlan = now.plus(INTERVAL);
            plannedForShape = term.shape().version();
            plan(term.ledger().loads().files());
        }
        makeCopies();
        if (!verifying && !toVerify.isEmpty() && now.compareTo(nextVerification) >= 0) {
            verify(toVerify.removeFirst());
        }
    }

    private void plan(List<LoadFile> files) {
        needed = files.stream().map(LoadFile::name).collect(Collectors.toSet());
        takeStock(files);
        toMake.clear();
        toVerify.removeIf(copy -> !needed.contains(copy.file.name()));
        if (files.isEmpty()) {
            roster.setFiles(FileCopies.NONE);
            return;
        }
        boolean newRound = toVerify.isEmpty();
        if (newRound) {
            nextVerification = term.loop().now().plus(VERIFY_AFTER);
        }
        var complete = new HashMap<NodeId, Long>();
        stocks.values().stream()
                .filter(stock -> stock.known)
                .forEach(stock -> complete.put(stock.node, stock.incarnation));
        boolean allKnown = roster.isSettled() && complete.size() == stocks.size();
        var standIns = new HashMap<LoadFile.Name, List<NodeId>>();
        List<NodeId> staying = term.shape().staying();
        for (LoadFile file : files) {
            List<NodeId> holders = holders(file);
            if (!file.holders().containsAll(holders)) {
                standIns.put(
                        file.name(),
                        holders.stream()
                                .filter(node -> !file.holders().contains(node))
                                .toList());
            }
            if (newRound) {
                holders.forEach(node -> toVerify.add(new Copy(file, stocks.get(node))));
            }
            for (NodeId node : wanted(file, staying, allKnown)) {
                if (!holders.contains(node)) {
                    toMake.add(new Copy(file, stocks.get(node)));
                    complete.remove(node);
                }
            }
        }
        roster.setFiles(new FileCopies(true, complete, standIns));
    }

    private void takeStock(List<LoadFile> files) {
        stocks.keySet().retainAll(roster.reports().keySet());
        roster.reports().forEach((node, report) -> {
            if (!stocks.containsKey(node) || stocks.get(node).incarnation != report.incarnation()) {
                stocks.put(node, new FileStock(node, report.incarnation()));
            }
        });
        for (FileStock stock : stocks.values()) {
            stock.retain(needed);
            List<LoadFile> news =
                    files.stream().filter(file -> !stock.wasAskedAbout(file)).toList();
            if (news.isEmpty()) {
                stock.known = true;
            } else if (!stock.beingAsked) {
                ask(stock, news);
            }
        }
    }

    private void ask(FileStock stock, List<LoadFile> files) {
        stock.beingAsked = true;
        term.await(
                Futures.all(files.stream()
                        .map(file -> file.name().load())
                        .distinct()
                        .map(load -> copier.list(stock.node, load))
                        .toList()),
                lists -> {
                    Set<LoadFile.Name> names =
                            lists.stream().flatMap(List::stream).collect(Collectors.toSet());
                    files.forEach(file -> stock.listed(file, names.contains(file.name())));
                    stock.beingAsked = false;
                    if (!stock.known) {
                        stock.known = true;
                        nextPlan = term.loop().now();
                    }
                },
                _ -> stock.beingAsked = false);
    }

    private List<NodeId> holders(LoadFile file) {
        return stocks.values().stream()
                .filter(stock -> stock.has(file))
                .map(stock -> stock.node)
                .toList();
    }

    /** The nodes that are up and should hold it. One that is away is waited for, unless the rest are too few. */
    private List<NodeId> wanted(LoadFile file, List<NodeId> staying, boolean mayAddNodes) {
        ClusterShape shape = term.shape();
        var wanted = new ArrayList<NodeId>();
        var others = new ArrayList<NodeId>();
        int away = 0;
        for (NodeId node : staying) {
            boolean logged = file.holders().contains(node);
            if (stocks.containsKey(node)) {
                (logged || stocks.get(node).has(file) ? wanted : others).add(node);
            } else if (logged && !roster.isGone(node)) {
                away++;
            }
        }
        while (mayAddNodes) {
            if (shape.areEnough(wanted)) {
                if (wanted.size() + away >= shape.replicaCount()) {
                    break;
                }
                others.removeIf(roster::isSlow);
            } else if (wanted.size() >= shape.replicaCount()) {
                others.removeIf(node -> shape.neighbours(node, wanted) > 0);
            }
            if (others.isEmpty()) {
                break;
            }
            // The last key spreads the files over the nodes.
            wanted.add(Collections.min(
                    others,
                    Comparator.comparingLong((NodeId node) -> shape.neighbours(node, wanted))
                            .thenComparing(roster::isSlow)
                            .thenComparingInt(node -> Math.floorMod(
                                    node.number() - file.name().number(),
                                    shape.places().size()))));
            others.remove(wanted.getLast());
        }
        return wanted;
    }

    /** One at a time for each node, so that a slow one holds up no other. What fails is planned again. */
    private void makeCopies() {
        for (var copies = toMake.iterator(); copies.hasNext() && receiving.size() < COPIES_AT_ONCE; ) {
            Copy copy = copies.next();
            if (!copy.on.has(copy.file) && receiving.add(copy.on)) {
                copies.remove();
                term.await(
                        fetch(copy.file, sources(copy.file))
                                .thenComposeAsync(changes -> store(copy, changes), term.loop()),
                        _ -> {
                            receiving.remove(copy.on);
                            copy.on.found(copy.file, true);
                        },
                        failure -> {
                            receiving.remove(copy.on);
                            warn("could not copy {} to {}: {}", copy, failure);
                        });
            }
        }
    }

    /** A node that cannot take one file is sent no other until the next plan. */
    private CompletableFuture<Void> store(Copy copy, ChangeBlock changes) {
        CompletableFuture<Void> stored = inTime(copier.store(copy.on.node, copy.file, changes));
        term.await(stored, _ -> {}, _ -> toMake.removeIf(other -> other.on == copy.on));
        return stored;
    }

    /** Those whose copies seemed damaged come last, as a read error may pass. */
    private List<NodeId> sources(LoadFile file) {
        return stocks.values().stream()
                .filter(stock -> stock.has(file) || file.holders().contains(stock.node))
                .sorted(Comparator.comparing((FileStock stock) -> !stock.has(file))
                        .thenComparing(stock -> roster.isSlow(stock.node))
                        .thenComparing(
                                stock -> !stock.node.equals(term.transport().self())))
                .map(stock -> stock.node)
                .toList();
    }

    private CompletableFuture<ChangeBlock> fetch(LoadFile file, List<NodeId> sources) {
        return sources.isEmpty()
                ? CompletableFuture.failedFuture(new IOException("no whole copy can be reached"))
                : inTime(copier.fetch(sources.getFirst(), file))
                        .exceptionallyComposeAsync(_ -> fetch(file, sources.subList(1, sources.size())), term.loop());
    }

    /** Only the log has a file's checksum, so its holders cannot do this themselves. */
    private void verify(Copy copy) {
        if (roster.isSlow(copy.on.node) || stocks.get(copy.on.node) != copy.on) {
            return;
        }
        verifying = true;
        nextVerification = term.loop().now().plusMillis(copy.file.bytes() / VERIFIED_BYTES_EACH_MILLISECOND);
        term.await(inTime(copier.fetch(copy.on.node, copy.file)), _ -> verifying = false, failure -> {
            verifying = false;
            copy.on.found(copy.file, false);
            warn("cannot use the copy of {} on {}: {}", copy, failure);
        });
    }

    private void warn(String message, Copy copy, Throwable failure) {
        if (term.ledger().loads().keptFiles().keeps(copy.file.name())) {
            LOG.warn(message, copy.file.name(), copy.on.node, failure.getMessage());
        }
    }

    /** The timer must not keep the file's bytes alive. */
    private <T> CompletableFuture<T> inTime(CompletableFuture<T> call) {
        var result = new CompletableFuture<T>();
        var late = new CompletableFuture<Void>();
        var _ = late.thenRun(() -> result.completeExceptionally(new TimeoutException("it took too long")));
        term.loop().schedule(PATIENCE, () -> late.complete(null));
        var _ = result.whenComplete((_, _) -> late.cancel(false));
        Futures.forward(call, result);
        return result;
    }
}
