package dev.shunt.ledger;

import dev.shunt.database.Database;
import dev.shunt.protocol.WritePart;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The outcomes that gateways may still ask for again, so that a retried transaction applies once. */
final class Outcomes {
    /** A gateway is one run of one node, so this is far more than can have a message in flight. */
    private static final int GATEWAYS_KEPT = 2_000;

    record Gateway(long id, long oldestOpen, Map<Long, Database.Outcome> outcomes) {}

    private final LinkedHashMap<Long, Gateway> gateways = new LinkedHashMap<>();

    Outcomes(List<Gateway> saved) {
        saved.forEach(gateway -> gateways.put(gateway.id, copy(gateway)));
    }

    List<Gateway> save() {
        return gateways.values().stream().map(Outcomes::copy).toList();
    }

    /** Forgets what the piece's gateway is done with. False if that includes the piece, which is then a late copy. */
    boolean open(WritePart part) {
        long id = part.transaction().gateway();
        Gateway gateway = gateways.getOrDefault(id, new Gateway(id, 0, new TreeMap<>()));
        if (part.oldestOpen() > gateway.oldestOpen) {
            gateway.outcomes.keySet().removeIf(sequence -> sequence < part.oldestOpen());
            gateway = new Gateway(id, part.oldestOpen(), gateway.outcomes);
        }
        gateways.putLast(id, gateway);
        if (gateways.size() > GATEWAYS_KEPT) {
            gateways.pollFirstEntry();
        }
        return part.transaction().sequence() >= gateway.oldestOpen;
    }

    Optional<Database.Outcome> find(WritePart.Id transaction) {
        return Optional.ofNullable(gateways.get(transaction.gateway()))
                .map(gateway -> gateway.outcomes.get(transaction.sequence()));
    }

    void remember(WritePart.Id transaction, Database.Outcome outcome) {
        gateways.get(transaction.gateway()).outcomes.put(transaction.sequence(), outcome);
    }

    private static Gateway copy(Gateway gateway) {
        return new Gateway(gateway.id, gateway.oldestOpen, new TreeMap<>(gateway.outcomes));
    }
}
