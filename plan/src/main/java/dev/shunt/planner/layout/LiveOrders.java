package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.form.WindowLayer;
import dev.shunt.planner.layout.Sources.Source;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The order in which one view's live stores have their joins and their keys. An edit above changes the hashes that would otherwise
 * break ties, and a store with its keys or its joins in another order can be no fork. Any order is right, so a wrong guess costs only time.
 */
final class LiveOrders {
    /** Of two sets of sources, for one to pass for the other. */
    private static final double LEAST_SIMILARITY = 0.5;

    private static final double WORTH_OF_THE_WRITTEN_PLACE = 0.4;

    /** Making a split takes long, so only those whose sources are most alike have their keys compared. */
    private static final int MOST_SPLITS_COMPARED = 8;

    /** @param isExact whether each side has just the sources of the live one, or its likeness */
    private record Arrangement(List<Integer> places, double similarity, boolean isExact) {}

    private record Rated(JoinOrder.Ending ending, double similarity) {}

    private final Precedent precedent;
    private final String view;
    private final LiveSide.Layout live;
    private final TermTracer tracer;
    private final Function<Identity, String> owners;
    private final Function<Atom.Ranked, Optional<WindowLayer>> layers;
    private final Map<Identity, Sources> sources = new HashMap<>();
    private final Map<List<Instance>, Sources> sourcesOfJoins = new HashMap<>();

    /**
     * @param owners gives the view for which groups or a ranking are kept
     * @param layers says which windows lie on a stack's store
     */
    LiveOrders(
            Precedent precedent,
            String view,
            TermTracer tracer,
            Function<Identity, String> owners,
            Function<Atom.Ranked, Optional<WindowLayer>> layers) {
        this.layers = layers;
        this.precedent = precedent;
        this.view = view;
        this.live = precedent.layoutOf(view);
        this.tracer = tracer;
        this.owners = owners;
    }

    /** The parts of a key of some rows, as the store that it replaces has them. */
    <T> List<T> arranged(List<T> parts, Rows rows, Function<T, Term> term) {
        if (parts.size() < 2 || !precedent.hasIndexes()) {
            return parts;
        }
        LiveSide wanted = sideOf(rows, parts.stream().map(term).toList());
        if (isStored(wanted)) {
            return parts;
        }
        return inPlaces(
                parts,
                best(live.indexes().stream().map(store -> arrangement(List.of(wanted), List.of(store))))
                        .or(() -> asStoredElsewhere(wanted)));
    }

    /** The same for the keys of groups. They get a {@code special} one only if they are new or have its spread, as they could not be patched otherwise. */
    GroupKey arranged(Atom.Group group, Optional<GroupKey> special) {
        record Paired(Arrangement keys, int partitionWidth) {}
        GroupKey usual = special.orElseGet(() -> GroupKey.choose(group.keys()));
        if (group.keys().size() < 2 || live.groups().isEmpty()) {
            return usual;
        }
        List<LiveSide.Key> key = keyOf(usual.terms());
        Sources grouped = beneath(group);
        return live.groups().stream()
                .flatMap(store ->
                        arrangement(key, grouped, store.keys())
                                .map(keys -> new Paired(keys, store.partitionWidth()))
                                .stream())
                .min(Comparator.comparingDouble(each -> -each.keys.similarity))
                .map(nearest -> {
                    List<Term> terms = inPlaces(usual.terms(), Optional.of(nearest.keys));
                    return special.isPresent() && nearest.partitionWidth == usual.partitionWidth()
                            ? new GroupKey(terms, nearest.partitionWidth)
                            : GroupKey.choose(terms);
                })
                .orElse(usual);
    }

    /** Keys are mostly as written, which says more than outlines do: those change places in a join of a view with itself. */
    private Optional<Arrangement> arrangement(List<LiveSide.Key> key, Sources grouped, LiveSide groups) {
        if (groups.key().size() != key.size() || groups.sources().similarity(grouped) < LEAST_SIMILARITY) {
            return Optional.empty();
        }
        Pairing keys = Pairing.of(key.size(), key.size(), (part, place) -> {
            LiveSide.Key stored = groups.key().get(place);
            double values = precedent.similarity(key.get(part).values(), stored.values());
            return values == 0 || key.get(part).family() != stored.family()
                    ? -1
                    : values + (part.equals(place) ? WORTH_OF_THE_WRITTEN_PLACE : 0);
        });
        return Optional.of(new Arrangement(
                        keys.places(), keys.similarity() + groups.sources().similarity(grouped), false))
                .filter(_ -> keys.isComplete());
    }

    /** The same for the key of a join. */
    <T> List<T> arranged(
            List<T> parts, Rows left, Function<T, Term> leftTerm, Rows right, Function<T, Term> rightTerm) {
        if (parts.size() < 2 || !precedent.hasIndexes()) {
            return parts;
        }
        List<LiveSide> wanted = List.of(
                sideOf(left, parts.stream().map(leftTerm).toList()),
                sideOf(right, parts.stream().map(rightTerm).toList()));
        if (wanted.stream().allMatch(this::isStored)) {
            return parts;
        }
        return inPlaces(
                parts,
                nearestJoin(wanted)
                        .or(() -> asStoredElsewhere(wanted.getFirst()))
                        .or(() -> asStoredElsewhere(wanted.getLast())));
    }

    /** The last join of some rows, if the view has a live one of the very same sources. One that is only similar is often another join. */
    Optional<Split> lastJoinOf(JoinOrder order) {
        record Matched(Split split, Arrangement live) {}
        return likelySplits(order).stream()
                .flatMap(split -> nearestJoin(sidesOf(split.join())).map(found -> new Matched(split, found)).stream())
                .filter(matched -> matched.live.isExact)
                .min(Comparator.comparingDouble(matched -> -matched.live.similarity))
                .map(Matched::split);
    }

    private List<LiveSide> sidesOf(BinaryJoin join) {
        return Stream.of(Port.LEFT, Port.RIGHT)
                .map(side -> sideOf(join.rows(side), join.key(side)))
                .toList();
    }

    /** The few last joins of some rows whose sides are most like those of a live join. */
    private List<Split> likelySplits(JoinOrder order) {

        if (live.joins().isEmpty()) {
            return List.of();
        }
        return order.endings().stream()
                .map(this::rated)
                .filter(rated -> rated.similarity > 0)
                .sorted(Comparator.comparingDouble(rated -> -rated.similarity))
                .limit(MOST_SPLITS_COMPARED)
                .map(rated -> improved(rated, order).ending.split().get())
                .distinct()
                .toList();
    }

    private Rated rated(JoinOrder.Ending ending) {
        return new Rated(ending, similarity(sourcesOf(ending.left()), sourcesOf(ending.right())));
    }

    /** Moves attachments from side to side for as long as that makes the join more like a live one. */
    private Rated improved(Rated start, JoinOrder order) {
        return start.similarity == 2
                ? start
                : order.withOneMoved(start.ending).stream()
                        .map(this::rated)
                        .filter(moved -> moved.similarity > start.similarity)
                        .max(Comparator.comparingDouble(Rated::similarity))
                        .map(better -> improved(better, order))
                        .orElse(start);
    }

    private double similarity(Sources left, Sources right) {
        double best = 0;
        for (LiveSide.Join join : live.joins()) {
            if (right.mostSimilarity(join.right().sources()) < LEAST_SIMILARITY
                    || left.mostSimilarity(join.left().sources()) < LEAST_SIMILARITY) {
                continue;
            }
            double ofRight = right.similarity(join.right().sources());
            double ofLeft =
                    ofRight < LEAST_SIMILARITY ? 0 : left.similarity(join.left().sources());
            best = ofLeft < LEAST_SIMILARITY ? best : Math.max(best, ofLeft + ofRight);
        }
        return best;
    }

    private Optional<Arrangement> nearestJoin(List<LiveSide> wanted) {
        return best(live.joins().stream().map(join -> arrangement(wanted, List.of(join.left(), join.right()))));
    }

    private boolean isStored(LiveSide wanted) {
        return precedent
                .keysOfIndexes(wanted.rows().outline())
                .contains(wanted.key().stream().map(LiveSide.Key::outline).toList());
    }

    /** As after the view was renamed. */
    private Optional<Arrangement> asStoredElsewhere(LiveSide wanted) {
        List<Long> key = wanted.key().stream().map(LiveSide.Key::outline).toList();
        List<List<Long>> stored = precedent.keysOfIndexes(wanted.rows().outline());
        return stored.stream()
                .filter(other -> !stored.contains(key) && other.size() == key.size())
                .map(other -> Pairing.of(
                        key.size(), key.size(), (part, place) -> key.get(part).equals(other.get(place)) ? 1 : -1))
                .filter(Pairing::isComplete)
                .findFirst()
                .map(pairing -> new Arrangement(pairing.places(), 1, false));
    }

    private static Optional<Arrangement> best(Stream<Optional<Arrangement>> all) {
        return all.flatMap(Optional::stream).min(Comparator.comparingDouble(each -> -each.similarity));
    }

    /** Of the one side of a store, or the two of a join. */
    private Optional<Arrangement> arrangement(List<LiveSide> wanted, List<LiveSide> stored) {
        int width = wanted.getFirst().key().size();
        if (width != stored.getFirst().key().size()) {
            return Optional.empty();
        }
        double similarity = 0;
        boolean isExact = true;
        for (int side = 0; side < wanted.size(); side++) {
            double ofSources =
                    wanted.get(side).sources().similarity(stored.get(side).sources());
            boolean isAlike = wanted.get(side).rows().equals(stored.get(side).rows());
            if (ofSources < LEAST_SIMILARITY && !isAlike) {
                return Optional.empty();
            }
            similarity += ofSources + (isAlike ? 1 : 0);
            isExact &= ofSources == 1 || isAlike;
        }
        Pairing keys = Pairing.of(width, width, (part, place) -> {
            double sum = IntStream.range(0, wanted.size())
                    .mapToDouble(side -> similarity(
                            wanted.get(side).key().get(part),
                            stored.get(side).key().get(place)))
                    .sum();
            return sum > 0 ? sum : -1;
        });
        return keys.isComplete()
                ? Optional.of(
                        new Arrangement(keys.places(), similarity + keys.similarity() / Math.max(1, width), isExact))
                : Optional.empty();
    }

    private double similarity(LiveSide.Key wanted, LiveSide.Key stored) {
        return wanted.family() != stored.family()
                ? Double.NEGATIVE_INFINITY
                : precedent.similarity(wanted.values(), stored.values())
                        + (wanted.outline() == stored.outline() ? 1 : 0);
    }

    private static <T> List<T> inPlaces(List<T> parts, Optional<Arrangement> arrangement) {
        var arranged = new ArrayList<>(parts);
        arrangement.ifPresent(found -> IntStream.range(0, parts.size())
                .forEach(part -> arranged.set(found.places.get(part), parts.get(part))));
        return List.copyOf(arranged);
    }

    private LiveSide sideOf(Rows rows, List<Term> key) {
        return new LiveSide(Likeness.ofRows(rows.innerId()), sourcesOf(rows.instances()), keyOf(key));
    }

    private List<LiveSide.Key> keyOf(List<Term> terms) {
        return terms.stream()
                .map(term -> new LiveSide.Key(term.id().outline(), TypeFacts.family(term.type()), tracer.of(term)))
                .toList();
    }

    private Sources sourcesOf(Collection<Instance> instances) {
        var sorted = new ArrayList<>(instances);
        sorted.sort(Identity.Bearer.ORDER);
        Sources found = sourcesOfJoins.get(sorted);
        if (found == null) {
            found = Sources.joined(
                    sorted.stream().map(instance -> sourcesOf(instance.atom())).toList());
            sourcesOfJoins.put(sorted, found);
        }
        return found;
    }

    private Sources sourcesOf(Atom atom) {
        Sources found = sources.get(atom.id());
        if (found == null) {
            found = switch (atom) {
                case Atom.Table table -> Sources.of(new Source.Known(table.store()));
                case Atom.Group group -> stored(group, group.id(), group.keys().size());
                case Atom.Ranked ranked ->
                    layers.apply(ranked)
                            .map(layer -> stored(
                                    layer.base(),
                                    layer.storeId(),
                                    layer.base().partition().size()))
                            .orElseGet(() -> stored(
                                    ranked, ranked.id(), ranked.partition().size()));
                case Atom.Full full ->
                    sourcesOf(full.left().instances())
                            .joinedWith(sourcesOf(full.right().instances()));
                case Atom _ -> beneath(atom);
            };
            sources.put(atom.id(), found);
        }
        return found;
    }

    private Sources stored(Atom atom, Identity store, int keyWidth) {
        var own = new Source.State(owners.apply(store), atom instanceof Atom.Ranked, keyWidth);
        return Sources.of(own).joinedWith(own.view().equals(view) ? beneath(atom) : Sources.NONE);
    }

    private Sources beneath(Atom atom) {
        return atom instanceof Atom.Group group && group.finer().isPresent()
                ? sourcesOf(group.finer().get())
                : JoinOrder.inputsOf(atom).stream()
                        .map(rows -> sourcesOf(rows.instances()))
                        .reduce(Sources.NONE, Sources::unitedWith);
    }
}
