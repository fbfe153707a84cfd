package dev.shunt.session.syntax;

import dev.shunt.security.UserChange;
import java.util.List;
import java.util.Optional;

/** One statement, by what has to be done for it. */
public sealed interface Command {
    /** Text with no statement in it. */
    record Empty() implements Command {}

    /** A statement that has to be bound against a catalog. */
    sealed interface Data extends Command {
        Span sql();
    }

    record Query(Span sql) implements Data {}

    /** INSERT, UPDATE or DELETE. */
    record Modify(Span sql) implements Data {}

    record CopyTo(Span sql, CopyFormat format) implements Data {}

    record Explain(Span sql, boolean analyze) implements Data {}

    record Declare(String cursor, Span sql) implements Data {}

    /** SUBSCRIBE, by itself, within COPY or for a cursor. With {@code afterParameter}, the first parameter holds the position or NULL. */
    record Subscribe(
            WrittenName view,
            Optional<String> after,
            boolean afterParameter,
            Optional<CopyFormat> copy,
            Optional<String> cursor)
            implements Command {}

    /** FETCH, or with {@code discards} MOVE. */
    record Fetch(String cursor, long count, boolean discards) implements Command {}

    /** Without a name, all cursors. */
    record Close(Optional<String> cursor) implements Command {}

    record Savepoint(String name) implements Command {}

    record Release(String savepoint) implements Command {}

    record RollbackTo(String savepoint) implements Command {}

    /** One that asks for what is so anyway: UNLISTEN, or a lock that only keeps definitions from changing under a reader. */
    record Harmless(String tag) implements Command {}

    /** No columns means all. With {@code restore} the rows are a backup's, and the limits on new rows do not hold. */
    record CopyFrom(WrittenName table, List<String> columns, CopyFormat format, boolean binary, boolean restore)
            implements Command {}

    record Begin(List<Assignment> modes) implements Command {}

    record Commit() implements Command {}

    record Rollback() implements Command {}

    /** SET or RESET, as {@code tag} says. Transaction modes are assignments to the settings that stand for them. */
    record Assign(String tag, List<Assignment> assignments, boolean local) implements Command {}

    record ResetAll() implements Command {}

    record DiscardAll() implements Command {}

    /** Without a name, all prepared statements. */
    record Deallocate(Optional<String> name) implements Command {}

    /** One row of settings: SHOW, or a SELECT of nothing but functions such as {@code version()}. */
    record Show(String tag, List<Shown> columns) implements Command {}

    record ShowTables() implements Command {}

    /** {@code CALL shunt.command(request)}. Without a literal request, the first parameter holds it. */
    record Administer(String command, Optional<String> request) implements Command {}

    record ChangeUser(String tag, UserChange change) implements Command {}

    record ShowUsers() implements Command {}

    record ShowRoles() implements Command {}

    record Flush() implements Command {}

    /** Without a value, the setting goes back to its default. */
    record Assignment(String setting, Optional<String> value) {
        static Assignment of(String setting, String value) {
            return new Assignment(setting, Optional.of(value));
        }
    }

    record Shown(String label, String setting) {}
}
