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

/** Settles the {@link Founding} of a node whose folder does not yet name one, from what its peers greet it with. */
final class FoundingDiscovery implements FoundingSource {
    /** How long an empty node that has no majority to go by waits for more peers to answer. */
    static final Duration GRACE = Duration.ofSeconds(2);

    private final NodeSettings settings;
    private final Set<NodeId> firstVoters;
    private final Supplier<Duration> clock;
    private final Consumer<Founding> save;
    private final Map<NodeId, Founding> heard = new TreeMap<>();
    private Optional<Duration> endOfGrace = Optional.empty();
    private volatile Founding own;
    private final CompletableFuture<Founding> known = new CompletableFuture<>();

    /** {@code save} must have flushed when it returns. */
    FoundingDiscovery(NodeSettings settings, Founding saved, Supplier<Duration> clock, Consumer<Founding> save) {
        this.settings = settings;
        this.clock = clock;
        this.save = save;
        firstVoters = settings.founding().firstVoters();
        own = saved;
        if (saved instanceof Founding.Unknown && settings.firstStart() && firstVoters.contains(settings.self())) {
            become(new Founding.Proposed(UUID.randomUUID().toString()));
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
        if (settings.firstStart()
                && settings.peers().stream().noneMatch(named -> named.id().equals(peer))) {
            // Nodes that were added to the earlier cluster may still be running, and calling.
            return;
        }
        heard.put(peer, theirs);
        if (heard.get(peer) instanceof Founding.Known && endOfGrace.isEmpty()) {
            endOfGrace = Optional.of(clock.get().plus(GRACE));
        }
        review();
    }

    /**
     * Whether this node may begin an empty log. Not if an earlier release founded the cluster with other first voters, as
     * those that are late could be a majority of the ones that this release would choose. Nor in one that was named late,
     * as all its nodes had started by then.
     */
    CompletableFuture<Boolean> mayBeginLog() {
        if (!settings.firstStart()) {
            return CompletableFuture.completedFuture(false);
        }
        return settings.founding().hadMoreFirstVoters()
                ? known.thenApply(_ -> true)
                : CompletableFuture.completedFuture(true);
    }

    private void review() {
        Optional<? extends Founding> settled = switch (own) {
            case Founding.Known _ -> Optional.empty();
            case Founding.Proposed(String token) ->
                known(heard.values()).stream()
                        .filter(founding -> founding.tokens().contains(token))
                        .findFirst()
                        .or(this::ofMostFounders)
                        .or(() -> foundWith(token));
            case Founding.Visitor _ -> Optional.empty();
            case Founding.Unknown _ -> settings.firstStart() ? ofMostFounders() : ofMostWhoAnswer();
        };
        settled.ifPresent(this::become);
        if (own instanceof Founding.Known) {
            known.complete(own);
        }
    }

    private Optional<Founding.Known> foundWith(String token) {
        var tokens = new TreeSet<>(Set.of(token));
        for (Founding theirs : heardFromFirstVoters()) {
            if (theirs instanceof Founding.Proposed proposed) {
                tokens.add(proposed.token());
            }
        }
        // The three nodes that two would leave out may have founded it under an earlier release.
        int needed = settings.founding().hadMoreFirstVoters() ? firstVoters.size() : firstVoters.size() / 2 + 1;
        return tokens.size() >= needed ? Optional.of(new Founding.Known(tokens)) : Optional.empty();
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
        save.accept(next);
        own = next;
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
