package dev.shunt.security;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The client for which the current thread works. Nothing is changed for one that has gone: it may have sent a later request elsewhere. */
public record Requester(Login login, BooleanSupplier hasGone) {
    private static final ScopedValue<Requester> CURRENT = ScopedValue.newInstance();
    private static final Requester THIS_NODE = new Requester(new Login.Trusted(), () -> false);

    public static Requester current() {
        return CURRENT.orElse(THIS_NODE);
    }

    public <T> T call(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    public void run(Runnable work) {
        ScopedValue.where(CURRENT, this).run(work);
    }

    public void requireWaiting() {
        if (hasGone.getAsBoolean()) {
            throw new SqlException(SqlState.QUERY_CANCELED, "the client has closed its connection");
        }
    }
}
