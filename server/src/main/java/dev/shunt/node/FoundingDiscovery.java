package dev.shunt.node;

import dev.shunt.topology.NodeId;
import dev.shunt.transport.Founding;
import dev.shunt.transport.FoundingSource;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Settles the {@link Founding} of a node whose folder does not yet name one, from what its peers greet it with. */
final class FoundingDiscovery implements FoundingSource {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingDiscovery.class);

    /** How long an empty node that has no majority to go by waits for more peers to answer. */
    static final Duration GRACE = Duration.ofSeconds(2);

    private final NodeSettings settings;
    private final Set<NodeId> firstVoters;
    private final Supplier<Duration> clock;
    private final Consumer<Founding> save;
    private final Runnable formatLog;
    private final boolean startedEmpty;
    private final Map<NodeId, Founding> heard = new TreeMap<>();
    private Optional<Duration> endOfGrace = Optional.empty();
    /** No cluster is founded before this time, which moves on for as long as some node that has one is heard. */
    private Duration quietAt;

    private boolean hasWarned;
    private volatile Founding own;
    private final CompletableFuture<Boolean> founded = new CompletableFuture<>();

    /** {@code save} and {@code formatLog} must have flushed when they return. */
    FoundingDiscovery(
            NodeSettings settings,
            Founding saved,
            Supplier<Duration> clock,
            Consumer<Founding> save,
            Runnable formatLog) {
        this.formatLog = formatLog;
        this.settings = settings;
        this.clock = clock;
        this.save = save;
        firstVoters = settings.founding().firstVoters();
        // Two founders may have lost their disks in a cluster that has grown to five, whose other nodes then call.
        quietAt = clock.get().plus(firstVoters.size() == 2 ? GRACE : Duration.ZERO);
        own = saved;
        startedEmpty = saved instanceof Founding.Unknown;
        if (saved instanceof Founding.Unknown && settings.firstStart() && firstVoters.contains(settings.self())) {
            become(new Founding.Proposed(UUID.randomUUID().toString()));
            if (hasGrown()) {
                LOG.warn(
                        "--peers names more nodes than --founders, so the cluster exists, and --first-start founds none."
                                + " This node joins once most others are up, or when it is started without the flag.");
            }
        }
        review();
    }

    @Override
    public Founding own() {
        return own;
    }

    @Override
    public synchronized void heard(NodeId peer, Founding theirs) {
        if (theirs.equals(Founding.VISITOR)) {
            return;
        }
        if (theirs instanceof Founding.Known) {
            quietAt = clock.get().plus(GRACE);
        }
        // Nodes that were added to an earlier cluster may still be calling. They prevent a founding, but are not
        // joined.
        if (!settings.firstStart()
                || settings.peers().stream().anyMatch(named -> named.id().equals(peer))) {
            heard.put(peer, theirs);
            if (theirs instanceof Founding.Known && endOfGrace.isEmpty()) {
                endOfGrace = Optional.of(clock.get().plus(GRACE));
            }
        }
        review();
        if (own instanceof Founding.Proposed && theirs instanceof Founding.Known && !hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "This node's folder is empty, but {} has a cluster, so none is founded. This node joins once most others"
                            + " have that cluster, or when it is started without --first-start."
                            + " For a new cluster, empty every node's folder.",
                    peer);
        }
    }

    /**
     * Whether this very process has founded the cluster, and so can have forgotten nothing. A node that has lost its disk draws
     * a token that the cluster's name lacks, so {@code --first-start} makes no difference to it.
     */
    CompletableFuture<Boolean> hasFounded() {
        return founded;
    }

    private void review() {
        Optional<? extends Founding> settled = switch (own) {
            case Founding.Known _, Founding.Visitor _ -> Optional.empty();
            case Founding.Proposed(String token) ->
                known(heard.values()).stream()
                        .filter(founding -> founding.tokens().contains(token))
                        .findFirst()
                        .or(() -> foundWith(token))
                        .or(this::ofOthers);
            case Founding.Unknown _ -> ofOthers();
        };
        settled.ifPresent(this::become);
        if (!(own instanceof Founding.Proposed)) {
            founded.complete(false);
        }
    }

    private Optional<Founding.Known> ofOthers() {
        return settings.firstStart() ? ofMostFounders() : ofMostWhoAnswer();
    }

    /** It takes every first voter. A majority could be nodes that have lost their disks, while the rest still have the cluster. */
    private Optional<Founding.Known> foundWith(String token) {
        if (hasGrown() || clock.get().compareTo(quietAt) < 0) {
            return Optional.empty();
        }
        var tokens = new TreeSet<>(Set.of(token));
        for (Founding theirs : heardFromFirstVoters()) {
            if (theirs instanceof Founding.Proposed proposed) {
                tokens.add(proposed.token());
            }
        }
        return Optional.of(new Founding.Known(tokens)).filter(_ -> tokens.size() == firstVoters.size());
    }

    private boolean hasGrown() {
        return settings.peers().size() > settings.founding().founders();
    }

    /** A founder never goes by a minority: that may be the earlier cluster's, while the other founders are yet to start. */
    private Optional<Founding.Known> ofMostFounders() {
        return sharedByMoreThan(firstVoters.size() / 2, heardFromFirstVoters()).or(this::ofMostPeers);
    }

    /** A stand-in may be needed when only one other node is up. If those that are up disagree evenly, it goes on waiting. */
    private Optional<Founding.Known> ofMostWhoAnswer() {
        boolean waited =
                endOfGrace.filter(end -> clock.get().compareTo(end) >= 0).isPresent();
        return waited ? sharedByMoreThan(known(heard.values()).size() / 2, heard.values()) : ofMostPeers();
    }

    private Optional<Founding.Known> ofMostPeers() {
        int others = Math.max(settings.peers().size() - 1, heard.size());
        return sharedByMoreThan(others / 2, heard.values());
    }

    private List<Founding> heardFromFirstVoters() {
        return firstVoters.stream().filter(heard::containsKey).map(heard::get).toList();
    }

    private void become(Founding next) {
        boolean founds = own instanceof Founding.Proposed(String token)
                && next instanceof Founding.Known name
                && name.tokens().contains(token);
        if (founds) {
            // First, as an empty log is never begun once the name has been saved.
            formatLog.run();
        }
        save.accept(next);
        own = next;
        if (founds) {
            // A token that was on the disk may be an old copy's.
            founded.complete(startedEmpty);
        }
    }

    private static Optional<Founding.Known> sharedByMoreThan(int count, Collection<Founding> foundings) {
        return known(foundings).stream()
                .filter(founding -> foundings.stream().filter(founding::admits).count() > count)
                .max(Comparator.comparing(founding -> founding.tokens().size()));
    }

    private static List<Founding.Known> known(Collection<Founding> foundings) {
        return foundings.stream()
                .filter(Founding.Known.class::isInstance)
                .map(Founding.Known.class::cast)
                .toList();
    }
}
