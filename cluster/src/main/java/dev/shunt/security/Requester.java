package dev.shunt.security;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The client for which the current thread works. Nothing is changed for one that has gone: it may have sent a later request elsewhere.
 *
 * @param rights those that its request needs for as long as that waits. Each throws once it has been taken away
 */
public record Requester(Login login, BooleanSupplier hasGone, List<Runnable> rights) {
    private static final ScopedValue<Requester> CURRENT = ScopedValue.newInstance();
    private static final Requester THIS_NODE = new Requester(new Login.Trusted(), () -> false);

    public Requester(Login login, BooleanSupplier hasGone) {
        this(login, hasGone, List.of());
    }

    public static Requester current() {
        return CURRENT.orElse(THIS_NODE);
    }

    public Requester relyingOn(List<Runnable> needed) {
        return new Requester(login, hasGone, needed);
    }

    public <T> T call(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    public void run(Runnable work) {
        ScopedValue.where(CURRENT, this).run(work);
    }

    /** Throws unless its request may still be carried out. It may wait for a coordinator, to confirm the rights. */
    public void requireWaiting() {
        rights.forEach(Runnable::run);
        if (hasGone.getAsBoolean()) {
            throw new SqlException(SqlState.QUERY_CANCELED, "the client has closed its connection");
        }
    }
}
