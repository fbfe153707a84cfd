package dev.shunt.session;

import dev.shunt.admin.Backup;
import dev.shunt.session.syntax.Command;
import dev.shunt.session.syntax.Command.Assignment;
import dev.shunt.session.transaction.Isolation;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;

/** PostgreSQL's rules for where a transaction begins and ends, and for the settings that end with it. */
final class TransactionBlock {
    private static final String ISOLATION = "transaction_isolation";
    private static final String READ_ONLY = "transaction_read_only";

    private enum State {
        NONE,
        /** Statements have run without BEGIN, and commit at the end of their batch. */
        IMPLICIT,
        EXPLICIT,
        /** An explicit transaction met an error. It holds nothing, and waits for the client to end it. */
        FAILED
    }

    private final Transaction transaction;
    private final Settings settings;
    private final Client client;
    private State state = State.NONE;

    TransactionBlock(Transaction transaction, Settings settings, Client client) {
        this.transaction = transaction;
        this.settings = settings;
        this.client = client;
    }

    Session.Status status() {
        return switch (state) {
            case NONE, IMPLICIT -> Session.Status.IDLE;
            case EXPLICIT -> Session.Status.IN_TRANSACTION;
            case FAILED -> Session.Status.FAILED;
        };
    }

    /** Comes before any work on a statement. */
    void admit(Command command) {
        if (state == State.NONE) {
            transaction.setModes(settings.defaultIsolation(), settings.defaultReadOnly());
            state = State.IMPLICIT;
        } else if (state == State.FAILED
                && !(command instanceof Command.Commit
                        || command instanceof Command.Rollback
                        || command instanceof Command.Empty)) {
            throw new SqlException(
                    SqlState.IN_FAILED_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    /** Whether a statement that ends the batch would be all there is to its transaction. */
    boolean hasNothingPending() {
        return state == State.IMPLICIT && transaction.isUntouched();
    }

    Result begin(List<Assignment> modes) {
        if (state == State.EXPLICIT) {
            client.warn(SqlState.TRANSACTION_ACTIVE, "there is already a transaction in progress");
        }
        assign(modes, true);
        state = State.EXPLICIT;
        return new Result.Done("BEGIN");
    }

    Result commit() {
        if (state == State.FAILED) {
            return rollback();
        }
        warnUnlessBegun();
        finish();
        return new Result.Done("COMMIT");
    }

    Result rollback() {
        warnUnlessBegun();
        state = State.NONE;
        fail();
        return new Result.Done("ROLLBACK");
    }

    void endBatch() {
        if (state == State.IMPLICIT) {
            finish();
        }
    }

    void fail() {
        state = state == State.EXPLICIT || state == State.FAILED ? State.FAILED : State.NONE;
        settings.rollBack();
        transaction.discard();
    }

    void assign(List<Assignment> assignments, boolean local) {
        for (Assignment assignment : assignments) {
            Optional<String> value = assignment.value();
            switch (assignment.setting()) {
                case ISOLATION ->
                    transaction.setModes(
                            value.map(Isolation::named).orElse(settings.defaultIsolation()), transaction.isReadOnly());
                case READ_ONLY ->
                    transaction.setModes(
                            transaction.isolation(), value.map(Setting::isOn).orElse(settings.defaultReadOnly()));
                case Backup.PART_SETTING -> transaction.confineTo(value.orElse(""));
                default -> settings.set(assignment.setting(), value, local);
            }
        }
    }

    String show(String setting) {
        return switch (setting) {
            case ISOLATION -> transaction.isolation().sqlName();
            case READ_ONLY -> transaction.isReadOnly() ? "on" : "off";
            default -> settings.get(setting);
        };
    }

    private void finish() {
        // The transaction is over even if its commit fails.
        state = State.NONE;
        Optional<SqlException> refusal = transaction.commit();
        if (refusal.isPresent()) {
            throw refusal.get();
        }
        settings.commit();
    }

    private void warnUnlessBegun() {
        if (state == State.IMPLICIT) {
            client.warn(SqlState.NO_TRANSACTION, "there is no transaction in progress");
        }
    }
}
