package dev.shunt.work;

import dev.shunt.batch.Sizes;
import dev.shunt.value.Supervision;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lends memory to one piece of work, counts its rows, and stops it. Contexts form a tree whose root is the node's one pool: an epoch
 * is a child of that, and a store's part in the epoch a child of the epoch. Whatever is charged to a context is charged to all
 * above it, so their limits may add up to more than the pool, but their use cannot. Safe from any thread.
 */
public final class WorkContext implements AutoCloseable {
    private final WorkContext root;
    private final WorkContext parent;
    private final String name;
    private final long mostBytes;
    private final Sizes sizes;
    private final WorkMonitor monitor;
    private final LongAdder rowsRead = new LongAdder();
    private final LongAdder rowsWritten = new LongAdder();

    /** Written only under the root's lock. It is taken once for a batch, and not for a row. */
    private final AtomicLong bytes = new AtomicLong();

    private final Object lock;
    private volatile boolean cancelled;
    private boolean closed;

    /** Null unless the tree is that of a query. */
    private LongConsumer lender;

    /** What the whole tree may hold before work that can spill must do so. */
    private LongSupplier spillsAbove;

    private WorkContext(WorkContext parent, String name, long mostBytes, Sizes sizes, WorkMonitor monitor) {
        this.monitor = monitor;
        this.lender = parent == null ? null : parent.lender;
        this.spillsAbove = parent == null ? () -> Long.MAX_VALUE : parent.spillsAbove;
        this.root = parent == null ? this : parent.root;
        this.parent = parent;
        this.name = name;
        this.mostBytes = mostBytes;
        this.sizes = sizes;
        this.lock = parent == null ? new Object() : parent.lock;
    }

    public static WorkContext ofNode(long bytes, Sizes sizes) {
        return new WorkContext(null, "the node", bytes, sizes, WorkMonitor.NONE);
    }

    /** The same, but {@link Reservation#tryResize} grows nothing beyond a figure that may change. No work fails for that. */
    public static WorkContext ofNode(long bytes, Sizes sizes, LongSupplier spillsAbove) {
        WorkContext node = ofNode(bytes, sizes);
        node.spillsAbove = spillsAbove;
        return node;
    }

    /**
     * For a query, which has its own memory, and whose supervisor also watches the expressions.
     *
     * @param lender is told of each number of bytes that is taken, and may throw; and of its negative when they are given back
     */
    public static WorkContext ofQuery(LongConsumer lender) {
        var query = new WorkContext(null, "a query", Long.MAX_VALUE, Sizes.STANDARD, WorkMonitor.NONE);
        query.lender = lender;
        return query;
    }

    /** @param work what it is for, as an error would name it: "the backfill of store 7" */
    public WorkContext child(String work, long limit) {
        return child(work, limit, monitor);
    }

    /** The same, watched by another monitor, as are its own children. */
    public WorkContext child(String work, long limit, WorkMonitor other) {
        return new WorkContext(this, work, limit, sizes, other);
    }

    /** One that has no limit of its own, and whose children work in {@linkplain Sizes#scanRows long batches}. */
    public WorkContext forScans() {
        return new WorkContext(this, name, Long.MAX_VALUE, sizes.ofScans(), monitor);
    }

    public Sizes sizes() {
        return sizes;
    }

    /** An empty one, for something that grows and shrinks, such as a buffer. */
    public Reservation newReservation() {
        return new Reservation(null);
    }

    /** @param indivisible work that fewer rows at a time would not make smaller: "a change to one of its partitions" */
    public Reservation newReservation(String indivisible) {
        return new Reservation(indivisible);
    }

    /** The bytes that this context and those below it hold. */
    public long bytes() {
        return bytes.get();
    }

    /** Counts stored rows that were decoded. */
    public void countRead(long rows) {
        for (WorkContext each = this; each != null; each = each.parent) {
            each.rowsRead.add(rows);
        }
    }

    /** Counts rows that were put into a run, by a write or a merge. */
    public void countWritten(long rows) {
        for (WorkContext each = this; each != null; each = each.parent) {
            each.rowsWritten.add(rows);
        }
    }

    /** Counts rows, or pairs of rows, that were looked at. Every loop that can multiply rows calls it, about once a batch. */
    public void countSteps(long steps) {
        monitor.countSteps(steps);
    }

    /** Fails now if so many steps, which are certain to be counted, would be too many. Others wait for as long as they would take. */
    public void foreseeSteps(long steps) {
        monitor.foreseeSteps(steps);
    }

    public long rowsRead() {
        return rowsRead.sum();
    }

    public long rowsWritten() {
        return rowsWritten.sum();
    }

    /** Makes the next {@link #check} or reservation fail, here and below. */
    public void cancel() {
        cancelled = true;
    }

    public void check() {
        checkNotCancelled();
        monitor.check();
    }

    private void checkNotCancelled() {
        for (WorkContext each = this; each != null; each = each.parent) {
            if (each.cancelled) {
                throw new WorkFailure.Cancelled(each.name);
            }
        }
    }

    /** Evaluates expressions. Functions that make long values reserve them here first, until this returns. */
    public <T> T evaluate(Supplier<T> expressions) {
        if (lender != null) {
            return expressions.get();
        }
        Reservation ofRow = newReservation();
        try (Reservation ofBatch = newReservation()) {
            return Supervision.call(new Evaluation(ofRow, ofBatch), expressions);
        }
    }

    /** Cancels the work, and gives back all that it and those below it still hold. */
    @Override
    public void close() {
        cancel();
        synchronized (lock) {
            add(-bytes.get());
            closed = true;
        }
    }

    /** A closed context has already given back all that is below it, so a late release stops there. */
    private void add(long more) {
        for (WorkContext each = this; each != null && !each.closed; each = each.parent) {
            each.bytes.addAndGet(more);
            if (lender != null && each.parent == null && more < 0) {
                lender.accept(more);
            }
        }
    }

    /** Returns the context that has no room, or null once the bytes are taken. */
    private WorkContext take(long more) {
        if (more == 0) {
            return null;
        }
        synchronized (lock) {
            if (more > 0) {
                checkNotCancelled();
                for (WorkContext each = this; each != null; each = each.parent) {
                    if (more > each.mostBytes - each.bytes.get()) {
                        return each;
                    }
                }
                if (lender != null) {
                    lender.accept(more);
                }
            }
            add(more);
            return null;
        }
    }

    @Override
    public String toString() {
        return name;
    }

    /** Some of a context's memory, for one thread at a time. Resize it before allocating. */
    public final class Reservation implements AutoCloseable {
        private final String indivisible;
        private long held;

        private Reservation(String indivisible) {
            this.indivisible = indivisible;
        }

        /** @throws WorkFailure.OutOfMemory if there is no room; it then keeps its size */
        public void resize(long size) {
            WorkContext full = take(size - held);
            if (full != null) {
                throw new WorkFailure.OutOfMemory(
                        WorkContext.this, full, full.mostBytes, isMostOf(size, full) ? indivisible : null);
            }
            held = size;
        }

        /** Otherwise other work has taken the memory. */
        private static boolean isMostOf(long size, WorkContext full) {
            return size > full.mostBytes / 4 * 3;
        }

        /** For work that can spill or evict instead. */
        public boolean tryResize(long size) {
            boolean fits = (size <= held || root.bytes() + size - held <= spillsAbove.getAsLong())
                    && take(size - held) == null;
            held = fits ? size : held;
            return fits;
        }

        @Override
        public void close() {
            resize(0);
        }
    }

    private final class Evaluation implements Supervision.Supervisor {
        private final Reservation ofRow;
        private final Reservation ofBatch;
        private long allocatedAtFirst;

        Evaluation(Reservation ofRow, Reservation ofBatch) {
            this.ofRow = ofRow;
            this.ofBatch = ofBatch;
        }

        @Override
        public void check() {
            WorkContext.this.check();
        }

        /**
         * A function reserves for each long argument, though it may only read it. So what was reserved earlier counts only as far
         * as the thread has since allocated anything.
         */
        @Override
        public void reserve(long more) {
            long allocated = monitor.allocatedBytes();
            allocatedAtFirst = ofRow.held == 0 ? allocated : allocatedAtFirst;
            ofRow.resize((allocated < 0 ? ofRow.held : Math.min(ofRow.held, allocated - allocatedAtFirst)) + more);
        }

        @Override
        public void hold(long more) {
            ofBatch.resize(ofBatch.held + more);
        }

        @Override
        public void release() {
            if (ofRow.held > 0) {
                ofRow.close();
            }
        }
    }
}
