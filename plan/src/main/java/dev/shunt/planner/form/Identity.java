package dev.shunt.planner.form;

import dev.shunt.algebra.Percentile;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A 128-bit hash of what something means.
 *
 * @param shape a hash that leaves out filters. Ties are broken by it first, so that changing a filter changes neither
 *     the join order nor the keys of the state below, which can then be patched
 * @param outline a hash that also leaves out what is attached or looked up by key. It comes before the shape, so that
 *     such a join can be added or removed as a filter can
 * @param fringe a hash of what is joined here, each by its outline. It breaks ties of outline, so that a join which
 *     comes or goes further up does not
 */
public record Identity(long high, long low, long shape, long fringe, long outline) implements Comparable<Identity> {
    private static final Identity ZERO = new Identity(0, 0, 0, 0, 0);
    private static final Map<Enum<?>, Identity> TAGS = new ConcurrentHashMap<>();

    /** No change of a filter alters this order. */
    public static final Comparator<Identity> BY_SHAPE = Identity::compareShapes;

    /** Something that is compared by its identity alone. */
    public interface Bearer {
        Comparator<Bearer> ORDER = (one, other) -> one.id().compareTo(other.id());

        Identity id();
    }

    public static Identity of(String tag) {
        return ZERO.and(tag);
    }

    /** As for its name, which is hashed only once. */
    public static Identity of(Enum<?> tag) {
        return TAGS.computeIfAbsent(tag, _ -> of(tag.name()));
    }

    public Identity and(long value) {
        return mixIn(value, value, value, value, value);
    }

    public Identity and(String text) {
        Identity result = and(text.length());
        long word = 0;
        for (int i = 0; i < text.length(); i++) {
            word = word << Character.SIZE | text.charAt(i);
            if (i % 4 == 3) {
                result = result.and(word);
            }
        }
        return result.and(word);
    }

    public Identity and(Identity part) {
        return mixIn(part.high, part.low, part.shape, part.fringe, part.outline);
    }

    /** The same if there is none. */
    public Identity and(Optional<Percentile> percentile) {
        return percentile
                .map(it -> and(Double.doubleToLongBits(it.fraction()))
                        .and(it.continuous() ? 1 : 0)
                        .and(it.descending() ? 1 : 0))
                .orElse(this);
    }

    public Identity andInOrder(List<? extends Bearer> parts) {
        Identity result = and(parts.size());
        for (Bearer part : parts) {
            result = result.and(part.id());
        }
        return result;
    }

    public Identity andInAnyOrder(Collection<? extends Bearer> parts) {
        Identity sum = ZERO;
        for (Bearer part : parts) {
            sum = sum.plus(part.id());
        }
        return and(parts.size()).and(sum);
    }

    /** Equal for all that differ only in filters, and in joins to a key. */
    public Identity outlineAlone() {
        return of("outline").and(outline);
    }

    /** This identity with the shape of another. */
    public Identity shapedAs(Identity other) {
        return new Identity(high, low, other.shape, other.fringe, other.outline);
    }

    /** This identity with the outline of {@code core}, and for its fringe that of {@code all}. */
    Identity outlinedAs(Identity core, Identity all) {
        return new Identity(high, low, shape, all.outline, core.outline);
    }

    /** Combines regardless of order. */
    Identity plus(Identity other) {
        return new Identity(
                high + other.high,
                low + other.low,
                shape + other.shape,
                fringe + other.fringe,
                outline + other.outline);
    }

    @Override
    public int compareTo(Identity other) {
        int sign = compareShapes(other);
        sign = sign != 0 ? sign : Long.compare(high, other.high);
        return sign != 0 ? sign : Long.compare(low, other.low);
    }

    private int compareShapes(Identity other) {
        int sign = Long.compare(outline, other.outline);
        sign = sign != 0 ? sign : Long.compare(fringe, other.fringe);
        return sign != 0 ? sign : Long.compare(shape, other.shape);
    }

    // A record's own go through method handles, which are slow until they are compiled, and planning mostly runs cold.
    @Override
    public boolean equals(Object other) {
        return other instanceof Identity that && high == that.high && compareTo(that) == 0;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(high);
    }

    private Identity mixIn(long intoHigh, long intoLow, long intoShape, long intoFringe, long intoOutline) {
        long newHigh = scramble(scramble(high + 0x9E3779B97F4A7C15L) ^ intoHigh);
        long newLow = scramble(scramble(low + 0xD1B54A32D192ED03L) + intoLow);
        return new Identity(
                newHigh + newLow,
                newLow ^ Long.rotateLeft(newHigh, 29),
                scramble(shape * 31 + 1) ^ scramble(intoShape),
                scramble(fringe * 31 + 1) ^ scramble(intoFringe),
                scramble(outline * 31 + 1) ^ scramble(intoOutline));
    }

    /** The SplitMix64 finaliser. */
    private static long scramble(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
