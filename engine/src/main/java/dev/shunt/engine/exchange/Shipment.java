package dev.shunt.engine.exchange;

import java.util.ArrayList;
import java.util.List;

/**
 * What is sent or received in one round.
 *
 * @param busyLevel the first level, from the round's on, at which the senders know of any work, or {@link #IDLE}. Every
 *     node hears from all or from the hub, so all find the same least one, and can skip the rounds before it
 */
public record Shipment(List<Parcel> parcels, int busyLevel) {
    public static final int IDLE = Integer.MAX_VALUE;

    /** Says that the epoch has failed on the sender. No round is for level 0, so this is the least that any node hears. */
    public static final Shipment ABORT = new Shipment(List.of(), 0);

    public static Shipment merge(List<Shipment> shipments) {
        List<Parcel> parcels = new ArrayList<>();
        int busyLevel = IDLE;

        for (Shipment shipment : shipments) {
            parcels.addAll(shipment.parcels);
            busyLevel = Math.min(busyLevel, shipment.busyLevel);
        }
        return new Shipment(parcels, busyLevel);
    }

    public boolean aborts() {
        return busyLevel == ABORT.busyLevel;
    }

    public Shipment withParcels(List<Parcel> others) {
        return new Shipment(others, busyLevel);
    }
}
