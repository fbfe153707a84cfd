package dev.shunt.client;

import dev.shunt.admin.StatusApi;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks the addresses that a cluster gives for its nodes. From here they may lead to another cluster, as when this one is
 * reached through a tunnel. That may run on a copy of this one's folders, so only the id of the process tells. Safe from any thread.
 */
final class NodeAddresses {
    private final ClusterUrl url;
    private final Set<String> checked = ConcurrentHashMap.newKeySet();

    NodeAddresses(ClusterUrl url) {
        this.url = url;
        checked.addAll(url.addresses());
    }

    /** The user's own URL, unless that lists the address or one of the same cluster's processes answers there. */
    ClusterUrl preferring(String address) {
        if (!checked.contains(address) && leadsToOurs(address)) {
            checked.add(address);
        }
        return checked.contains(address) ? url.startingWith(address) : url;
    }

    private boolean leadsToOurs(String address) {
        Optional<String> found =
                AdminClient.askOnce(url.only(address), StatusApi.PROCESS).map(StatusApi.NodeProcess::id);
        return found.isPresent()
                && AdminClient.askOnce(url, StatusApi.STATUS).stream()
                        .flatMap(status -> status.nodes().stream())
                        .anyMatch(node -> node.processId().equals(found));
    }
}
