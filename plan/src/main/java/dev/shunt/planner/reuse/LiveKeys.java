package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expressions;
import dev.shunt.planner.wiring.ForeignKey;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import dev.shunt.planner.wiring.Stores;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Finds the live foreign key whose demand, referrers and copies those of another can start from. They depend only on their host's rows, so
 * they outlast a host that is forked, and one that is built again with more columns.
 *
 * <p>Safety: a widened index has the identity of the narrower one, and so its rows at every point. Until the swap the forks are fed from
 * the narrower one, so they are whole when the other is attached.
 */
final class LiveKeys {
    /** An older coordinator would find fault with such a transition. */
    private static final int LEVEL_OF_WIDENED_HOSTS = 6;

    private final ReuseState reuse;
    private final boolean outlastsWidening;
    private final Map<ForeignKey, Optional<ForeignKey>> narrower = new HashMap<>();

    LiveKeys(ReuseState reuse, int featureLevel) {
        outlastsWidening = featureLevel >= LEVEL_OF_WIDENED_HOSTS && reuse.mayUse(Shortcut.PATCH);
        this.reuse = reuse;
    }

    /** It is the key itself if that has no predecessor. */
    ForeignKey originOf(ForeignKey key) {
        return beforeWidening(key).orElseGet(() -> key.of(reuse.original(key.host())));
    }

    /** The same values in the rows of a live index, if the key's host is a wider one of those. */
    Optional<ForeignKey> beforeWidening(ForeignKey key) {
        return narrower.computeIfAbsent(key, this::findNarrower);
    }

    private Optional<ForeignKey> findNarrower(ForeignKey key) {
        BuildStep step = reuse.steps().get(Part.whole(key.host()));
        if (step == null || !step.method().widens() || !outlastsWidening) {
            return Optional.empty();
        }
        Label wider = reuse.labels().get(key.host());
        var shape = (Store.Derived) reuse.circuit().store(key.host());
        LiveState live = reuse.live();
        return live.labels().values().stream()
                .filter(label -> label.id().equals(wider.id())
                        || (label.indexed().isPresent() && label.indexed().equals(wider.indexed())))
                .filter(label -> live.inUse().contains(Part.whole(label.store()))
                        && Stores.sameShape(live.store(label), shape)
                        && reuse.mayFork(label.view())
                        && reuse.mayFork(wider.view()))
                .flatMap(label -> restated(key, wider, label).stream())
                .filter(old -> !live.copies().demandsOf(old).isEmpty())
                .findFirst();
    }

    private static Optional<ForeignKey> restated(ForeignKey key, Label wider, Label narrower) {
        var positions = new HashMap<Integer, Integer>();
        for (Label.Column column : wider.columns()) {
            OptionalInt position = narrower.find(column.id());
            position.ifPresent(found -> positions.put(column.number(), found));
        }
        StoreId host = narrower.store();
        return key.key().stream()
                        .flatMap(part -> Port.within(part).stream())
                        .allMatch(port -> positions.containsKey(port.column()))
                ? Optional.of(new ForeignKey(
                        host,
                        Expressions.each(
                                key.key(),
                                part -> Port.move(part, port -> new Port(port.side(), positions.get(port.column()))))))
                : Optional.empty();
    }
}
