package dev.shunt.database;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The views that a rebuild has stopped. They answer under their old definitions, over the writes up to {@code point}.
 *
 * @param images for each store that they read and that must stay fresh for others, its fork as of that point
 * @param dueAtMillis when they are expected to be fresh again, by the coordinator's clock; only for show
 */
public record Freeze(CommitPoint point, List<String> views, Map<StoreId, StoreId> images, long dueAtMillis) {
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
                dueAtMillis);
    }

    /** Whether the other is this one, as some epoch published it. */
    public boolean isPublishedAs(Freeze other) {
        return point.equals(other.point) && images.equals(other.images) && other.views.containsAll(views);
    }

    public Freeze dueAt(long millis) {
        return new Freeze(point, views, images, millis);
    }

    public String describe(String view) {
        return "view \"%s\" is catching up, and stands at commit point %d".formatted(view, point.position());
    }

    /** Zero once the estimate has been passed. */
    public double secondsLeft(long nowMillis) {
        return Math.max(0, dueAtMillis - nowMillis) / 1000.0;
    }
}
