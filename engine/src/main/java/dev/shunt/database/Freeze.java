package dev.shunt.database;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The views that a rebuild has stopped. They answer under their old definitions, over the writes up to {@code point}.
 *
 * @param images for each store that they read and that must stay fresh for others, its fork as of that point
 * @param dueAtMillis when they are expected to be fresh again, by the coordinator's clock; only for show
 * @param twins present if the point is within a large load that reaches the views, and which they lack. The images of these stores are forks of their twins
 */
public record Freeze(
        CommitPoint point,
        List<String> views,
        Map<StoreId, StoreId> images,
        long dueAtMillis,
        @Since(7) Optional<Map<StoreId, StoreId>> twins) {
    public Freeze(CommitPoint point, List<String> views, Map<StoreId, StoreId> images, long dueAtMillis) {
        this(point, views, images, dueAtMillis, Optional.empty());
    }

    /** The store of which this one's image is a fork. */
    public StoreId imagedFrom(StoreId store) {
        return twins.map(byOrigin -> byOrigin.get(store)).orElse(store);
    }

    /** How to read a table or view meanwhile, given how its version's catalog does. */
    public Catalog.Readable redirect(String name, Catalog.Readable readable) {
        return views.contains(name) ? readable.over(store -> images.getOrDefault(store, store)) : readable;
    }

    /** The store that this one is an image of, or else itself. */
    public StoreId originOf(StoreId store) {
        return images.entrySet().stream()
                .filter(image -> image.getValue().equals(store))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(store);
    }

    /** For an epoch that serves held versions. They do not change the stopped views, so those are stopped there too. */
    public Freeze alsoInHeldSchema() {
        return new Freeze(
                point,
                Stream.concat(views.stream(), views.stream().map(Catalog::held)).toList(),
                images,
                dueAtMillis,
                twins);
    }

    /** Whether the other is this one, as some epoch published it. */
    public boolean isPublishedAs(Freeze other) {
        return point.equals(other.point) && images.equals(other.images) && other.views.containsAll(views);
    }

    public Freeze dueAt(long millis) {
        return new Freeze(point, views, images, millis, twins);
    }

    public String describe(String view) {
        return "view \"%s\" is catching up, and stands at commit point %d".formatted(view, point.position());
    }

    /** Zero once the estimate has been passed. */
    public double secondsLeft(long nowMillis) {
        return Math.max(0, dueAtMillis - nowMillis) / 1000.0;
    }
}
