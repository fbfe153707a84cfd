package dev.shunt.session;

import dev.shunt.admin.Backup;
import dev.shunt.session.syntax.Command;
import dev.shunt.session.syntax.Command.Assignment;
import dev.shunt.session.transaction.Isolation;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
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
        /** An explicit transaction met an error. It waits for the client to roll back, and without a savepoint holds nothing. */
        FAILED
    }

    private static final int MAX_SAVEPOINTS = 10_000;

    /** With a changed setting of the greatest length. */
    private static final long BYTES_PER_SAVEPOINT = 4 << 10;

    private record Savepoint(String name, Runnable unlock, List<Runnable> undo) {}

    private final Transaction transaction;
    private final Settings settings;
    private final Client client;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private final DeclaredCursors cursors = new DeclaredCursors();
    private final PortalLifetimes portals = new PortalLifetimes();
    private State state = State.NONE;

    /** Whether a statement of this transaction has read or written, or been prepared to. */
    private boolean queried;

    private boolean hasChangedUsers;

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
            queried = false;
        } else if (state == State.FAILED
                && !(command instanceof Command.Commit
                        || command instanceof Command.Rollback
                        || command instanceof Command.Empty
                        || command instanceof Command.RollbackTo)) {
            throw new SqlException(
                    SqlState.IN_FAILED_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
        queried |= command instanceof Command.Data || command instanceof Command.CopyFrom;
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
        abandon();
        return new Result.Done("ROLLBACK");
    }

    void endBatch() {
        if (state == State.IMPLICIT) {
            finish();
        }
    }

    boolean hasUncountedDeletions() {
        return transaction.hasUncountedDeletions();
    }

    void countDeletions() {
        transaction.countDeletions();
    }

    void commitReported() {
        transaction.commitReported();
    }

    /** That took effect at once, so a later error of this transaction must not say that nothing did. */
    void noteChangeOfUsers() {
        hasChangedUsers = true;
    }

    /** Gives the error as the client is to hear of it. */
    SqlException fail(SqlException error) {
        SqlException reported = hasChangedUsers
                ? new SqlException(
                        SqlState.OUTCOME_UNKNOWN,
                        "the earlier changes of users were made, but then: "
                                + transaction.reportable(error).getMessage())
                : transaction.reportable(error);
        state = state == State.EXPLICIT || state == State.FAILED ? State.FAILED : State.NONE;
        if (state == State.NONE) {
            portals.endAll();
        }
        if (savepoints.isEmpty()) {
            discard();
        } else {
            // As in PostgreSQL: whatever the client does next, it cannot keep what came after that.
            savepoints.getLast().unlock.run();
        }
        return reported;
    }

    /** Ends the transaction, whatever its state. */
    void abandon() {
        state = State.NONE;
        portals.endAll();
        discard();
    }

    /** Throws outside BEGIN and COMMIT. */
    DeclaredCursors cursorsToDeclareIn() {
        requireBegun("DECLARE CURSOR");
        return cursors;
    }

    long keptBytes() {
        return cursors.keptBytes() + BYTES_PER_SAVEPOINT * savepoints.size();
    }

    DeclaredCursors cursors() {
        return cursors;
    }

    PortalLifetimes portals() {
        return portals;
    }

    void savepoint(String name) {
        requireBegun("SAVEPOINT");
        if (savepoints.size() >= MAX_SAVEPOINTS) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "a transaction may keep " + MAX_SAVEPOINTS + " savepoints");
        }

        savepoints.add(new Savepoint(
                name,
                transaction.markLocks(),
                List.of(portals.mark(), transaction.savepoint(), settings.mark(), cursors.mark())));
    }

    void release(String name) {
        requireBegun("RELEASE SAVEPOINT");
        savepoints.subList(indexOf(name), savepoints.size()).clear();
    }

    void rollBackTo(String name) {
        requireBegun("ROLLBACK TO SAVEPOINT");
        savepoints.subList(indexOf(name) + 1, savepoints.size()).clear();
        savepoints.getLast().unlock.run();
        savepoints.getLast().undo.forEach(Runnable::run);
        state = State.EXPLICIT;
    }

    /** The newest of that name. */
    private int indexOf(String savepoint) {
        for (int index = savepoints.size() - 1; index >= 0; index--) {
            if (savepoints.get(index).name.equals(savepoint)) {
                return index;
            }
        }
        throw new SqlException(SqlState.INVALID_SAVEPOINT, "savepoint \"" + savepoint + "\" does not exist");
    }

    private void requireBegun(String statement) {
        if (state == State.IMPLICIT) {
            throw new SqlException(SqlState.NO_TRANSACTION, statement + " can only be used in transaction blocks");
        }
    }

    private void discard() {
        hasChangedUsers = false;
        savepoints.clear();
        cursors.closeAll();
        settings.rollBack();
        transaction.discard();
    }

    void assign(List<Assignment> assignments, boolean local) {
        for (Assignment assignment : assignments) {
            Optional<String> value = assignment.value();
            switch (assignment.setting()) {
                case ISOLATION ->
                    setModes(value.map(Isolation::named).orElse(settings.defaultIsolation()), transaction.isReadOnly());
                case READ_ONLY ->
                    setModes(transaction.isolation(), value.map(Setting::isOn).orElse(settings.defaultReadOnly()));
                case Backup.PART_SETTING -> transaction.confineTo(value.orElse(""));
                default -> settings.set(assignment.setting(), value, local);
            }
        }
    }

    private void setModes(Isolation isolation, boolean readOnly) {
        boolean needsFreshStart = isolation != transaction.isolation() || (transaction.isReadOnly() && !readOnly);
        if (needsFreshStart && (queried || !savepoints.isEmpty())) {
            throw new SqlException(
                    SqlState.TRANSACTION_ACTIVE, "transaction modes must be set before any query or savepoint");
        }
        transaction.setModes(isolation, readOnly);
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
        savepoints.clear();
        portals.endAll();
        cursors.closeAll();
        Optional<SqlException> refusal = transaction.commit();
        if (refusal.isPresent()) {
            throw refusal.get();
        }
        hasChangedUsers = false;
        settings.commit();
    }

    private void warnUnlessBegun() {
        if (state == State.IMPLICIT) {
            client.warn(SqlState.NO_TRANSACTION, "there is no transaction in progress");
        }
    }
}
