package dev.shunt.memory;

/**
 * What one connection holds of one share. While that is little, it comes from {@link ClientShare#SMALL_AMOUNTS} if it can, so ordinary
 * statements run however full large ones keep the share. For one thread at a time.
 */
public final class MemoryAccount {
    /** So much is part of what the connection itself is charged, and is never refused. */
    public static final long FREE_BYTES = 4 << 10;

    public static final long SMALL_BYTES = 128 << 10;

    private final Quota small;
    private final Quota share;
    private Quota lender;
    private long drawnBytes;

    MemoryAccount(Quota small, Quota share) {
        this.small = small;
        this.share = share;
        lender = small;
    }

    /** That of the share, for all its accounts together. */
    public long limitBytes() {
        return share.limitBytes();
    }

    /** False, and nothing changes, if there is no room to grow. */
    public boolean tryResize(long bytes) {
        long wanted = Math.max(0, bytes - FREE_BYTES);
        return wanted == drawnBytes || (bytes <= SMALL_BYTES && tryDraw(small, wanted)) || tryDraw(share, wanted);
    }

    /** The same, but it never shrinks. */
    public boolean tryGrowTo(long bytes) {
        return bytes <= drawnBytes + FREE_BYTES || tryResize(bytes);
    }

    public void release() {
        var _ = tryResize(0);
    }

    private boolean tryDraw(Quota next, long wanted) {
        long staying = next.equals(lender) ? Math.min(wanted, drawnBytes) : 0;
        if (!next.tryTake(wanted - staying)) {
            return false;
        }
        lender.giveBack(drawnBytes - staying);
        lender = next;
        drawnBytes = wanted;
        return true;
    }
}
