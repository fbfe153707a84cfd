package dev.shunt.client;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Checks the addresses that a cluster gives for its nodes. From here they may lead to another cluster, as when this one is
 * reached through a tunnel. Safe from any thread.
 */
final class NodeAddresses {
    private final ClusterUrl url;
    private final Function<ClusterUrl, Optional<String>> graphIds;
    private final Map<ClusterUrl, String> known = new ConcurrentHashMap<>();

    /** {@code graphIds} is empty if nobody answers there, or has no graph yet. */
    NodeAddresses(ClusterUrl url, Function<ClusterUrl, Optional<String>> graphIds) {
        this.url = url;
        this.graphIds = graphIds;
    }

    /** The user's own URL, unless that lists the address or the same cluster answers there. */
    ClusterUrl preferring(String address) {
        boolean isOurs = url.addresses().contains(address)
                || graphAt(url.only(address))
                        .filter(id -> graphAt(url).equals(Optional.of(id)))
                        .isPresent();
        return isOurs ? url.startingWith(address) : url;
    }

    private Optional<String> graphAt(ClusterUrl place) {
        Optional<String> id = Optional.ofNullable(known.get(place)).or(() -> graphIds.apply(place));
        id.ifPresent(found -> known.put(place, found));
        return id;
    }
}
