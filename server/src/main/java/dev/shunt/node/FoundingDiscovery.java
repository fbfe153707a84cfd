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
    private final boolean startedEmpty;
    private final Map<NodeId, Founding> heard = new TreeMap<>();
    private Optional<Duration> endOfGrace = Optional.empty();
    private volatile Founding own;
    private volatile Supplier<Optional<String>> graph = Optional::empty;
    private final CompletableFuture<Founding> known = new CompletableFuture<>();

    /** {@code save} must have flushed when it returns. */
    FoundingDiscovery(NodeSettings settings, Founding saved, Supplier<Duration> clock, Consumer<Founding> save) {
        this.settings = settings;
        this.clock = clock;
        this.save = save;
        firstVoters = settings.founding().firstVoters();
        own = saved;
        startedEmpty = saved instanceof Founding.Unknown;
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
    public Optional<String> graph() {
        return graph.get();
    }

    void learnGraphFrom(Supplier<Optional<String>> source) {
        graph = source;
    }

    @Override
    public synchronized void heard(NodeId peer, Founding theirs) {
        if (settings.firstStart()
                && settings.peers().stream().noneMatch(named -> named.id().equals(peer))) {
            // Nodes that were added to the earlier cluster may still be running, and calling.
            return;
        }
        heard.put(peer, theirs.lacksName() ? Founding.UNNAMED : theirs);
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
        if (!settings.firstStart() || isLate(own)) {
            return CompletableFuture.completedFuture(false);
        }
        return settings.founding().hadMoreFirstVoters()
                ? known.thenApply(founding -> !founding.lacksName() && !isLate(founding))
                : CompletableFuture.completedFuture(true);
    }

    synchronized void drawLateToken() {
        if (own.equals(Founding.UNNAMED)) {
            become(Founding.Provisional.draw());
        }
    }

    /** {@code all} has what each node of the cluster has saved. */
    synchronized void nameAfter(List<Founding> all) {
        var tokens = new TreeSet<String>();
        for (Founding founding : all) {
            if (founding instanceof Founding.Provisional(String token)) {
                tokens.add(token);
            }
        }
        if (own instanceof Founding.Provisional(String token)) {
            known(all).stream()
                    .filter(name -> name.tokens().contains(token))
                    .findFirst()
                    .or(() -> Optional.of(new Founding.Known(tokens))
                            .filter(_ -> tokens.size() == all.size() && tokens.contains(token)))
                    .ifPresent(this::become);
        }
    }

    /** A late name that most of so many other nodes have, and that does not admit this one. One node's word is never enough. */
    static Optional<Founding.Known> nameWithout(Founding own, Collection<Founding> heard, int others) {
        return sharedByMoreThan(Math.max(1, others / 2), List.copyOf(heard))
                .filter(name -> name.isLate() && !name.admits(own));
    }

    private static boolean isLate(Founding founding) {
        return founding instanceof Founding.Known name && name.isLate();
    }

    private void review() {
        Optional<? extends Founding> settled = switch (own) {
            // A node that waits to be added has no part in the naming, and holds nothing but what these peers gave it.
            case Founding.Known _, Founding.Provisional _ ->
                startedEmpty && own.lacksName() ? ofMostPeers().filter(Founding.Known::isLate) : Optional.empty();
            case Founding.Proposed(String token) ->
                known(heard.values()).stream()
                        .filter(founding -> founding.tokens().contains(token))
                        .findFirst()
                        .or(this::ofMostFounders)
                        .or(() -> foundWith(token));
            case Founding.Unknown _ -> settings.firstStart() ? ofMostFounders() : ofMostWhoAnswer();
        };
        settled.ifPresent(this::become);
        if (own instanceof Founding.Known || own.lacksName()) {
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
