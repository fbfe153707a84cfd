package dev.shunt.session.transaction;

import dev.shunt.query.QuerySupervisor;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.Supervision;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets another thread, or a time limit, stop a statement. Its thread is interrupted only while it reads from the
 * cluster or computes rows: elsewhere that would close its socket, or leave the outcome of a commit unknown.
 */
public final class Cancellation {
    /** Connections may run on virtual threads, which nothing preempts. A few long queries would keep all others waiting. */
    @SuppressWarnings("ThreadPriorityCheck")
    private final QuerySupervisor supervisor = new QuerySupervisor(MemoryAllowance.OF_PROCESS, Thread::yield);

    private Thread interruptible;
    private long statementNumber;
    private Future<?> timer;
    private boolean requested;

    /** Forgets an earlier time limit, but not a request. A limit of zero is no limit. */
    public synchronized void restart(Duration limit) {
        if (!requested) {
            supervisor.forgetCancel();
        }
        long statement = ++statementNumber;
        if (timer != null) {
            timer.cancel(false);
        }
        timer = limit.isZero()
                ? null
                : ForkJoinPool.commonPool().schedule(() -> expire(statement), limit.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** From the next {@link #restart} on. */
    public synchronized void forgetRequest() {
        requested = false;
    }

    public synchronized void request() {
        requested = true;
        stop("user request");
    }

    /** All of a statement's work runs in here, so that its functions stop with it and their large values are counted. */
    public void supervise(Runnable work) {
        Supervision.call(supervisor, () -> {
            work.run();
            return null;
        });
    }

    public synchronized boolean isCancelled() {
        return supervisor.cancellation().isPresent();
    }

    void check() {
        supervisor.cancellation().ifPresent(error -> {
            throw error;
        });
    }

    /** The work must touch no socket of the client's, and commit nothing. */
    public <T> T interruptibly(Supplier<T> work) {
        enter();
        try {
            return work.get();
        } catch (RuntimeException e) {
            // However the interrupt was reported, the client is told why it came.
            check();
            throw e;
        } finally {
            leave();
        }
    }

    private synchronized void enter() {
        check();
        interruptible = Thread.currentThread();
    }

    private synchronized void leave() {
        interruptible = null;
        if (supervisor.cancellation().isPresent()) {
            Thread.interrupted();
        }
    }

    private synchronized void expire(long statement) {
        if (statement == statementNumber) {
            stop("statement timeout");
        }
    }

    private synchronized void stop(String cause) {
        supervisor.cancel(cause);
        if (interruptible != null) {
            interruptible.interrupt();
        }
    }
}
