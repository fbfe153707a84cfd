package dev.shunt.memory;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * The one pool from which a node lends its heap, to clients and to its own work. Safe from any thread. See journal/one-memory-pool.md.
 *
 * <p>Call the larger of a share's guarantee and its use its claim. The guarantees fit in the capacity, and a claim grows only under this
 * pool's lock, and only if all claims then fit. So clients never hold more than the capacity, although their shares' limits add up to more.
 * The node's own work can overdraw the pool. Clients then get no more than their guarantees, and that work makes do with less.
 */
public final class MemoryPool {
    public static final MemoryPool OF_PROCESS =
            new MemoryPool(Runtime.getRuntime().maxMemory());

    /** What an idle node holds. */
    private static final long FIXED_BYTES = 32 << 20;

    private final long heapBytes;
    private final long capacityBytes;
    private final Map<ClientShare, Quota> quotas = new EnumMap<>(ClientShare.class);
    private final List<LongSupplier> gauges = new CopyOnWriteArrayList<>();

    public MemoryPool(long heapBytes) {
        this.heapBytes = heapBytes;
        // The last eighth is the collector's.
        capacityBytes = Math.max(heapBytes / 64 * 50, heapBytes / 8 * 7 - FIXED_BYTES);
        for (ClientShare share : ClientShare.values()) {
            quotas.put(share, new Quota(this, share.limitBytes(heapBytes), share.guaranteedBytes(heapBytes)));
        }
    }

    public long capacityBytes() {
        return capacityBytes;
    }

    public Quota quota(ClientShare share) {
        return quotas.get(share);
    }

    public MemoryAccount open(ClientShare share) {
        return new MemoryAccount(quota(ClientShare.SMALL_AMOUNTS), quota(share));
    }

    /** From now on, counts memory that cannot be refused, such as a {@link NodeShare}'s. The gauge must take no lock. */
    public void count(LongSupplier heldBytes) {
        gauges.add(heldBytes);
    }

    /** How much a share of the node's own that can do with less may hold now: its limit, or a quarter of that while the pool is overdrawn. */
    public long allowedBytes(NodeShare share) {
        return share.limitBytes(heapBytes) / (heldBytes() > capacityBytes ? 4 : 1);
    }

    /** By how much the claims may grow. */
    long unclaimedBytes() {
        long claimed = 0;
        for (Quota quota : quotas.values()) {
            claimed += quota.claimedBytes();
        }
        return Math.max(0, capacityBytes - Math.max(claimed, heldBytes()));
    }

    private long heldBytes() {
        long held = 0;
        for (Quota quota : quotas.values()) {
            held += quota.usedBytes();
        }
        for (LongSupplier gauge : gauges) {
            held += gauge.getAsLong();
        }
        return held;
    }
}
