package dev.shunt.session;

import dev.shunt.session.transaction.Isolation;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Zone;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/** One connection's settings. As in PostgreSQL, a change is undone if its transaction rolls back. */
public final class Settings {
    private static final Duration LONGEST_IDLE_TRANSACTION = Duration.ofMinutes(10);
    private static final int LONGEST_VALUE = 1024;

    private final Map<Setting, String> atStart = new EnumMap<>(Setting.class);
    private final Map<Setting, String> committed = new EnumMap<>(Setting.class);
    private final Map<Setting, String> uncommitted = new EnumMap<>(Setting.class);
    private final Map<Setting, String> local = new EnumMap<>(Setting.class);
    private final Map<Setting, String> reported = new EnumMap<>(Setting.class);

    private final boolean commandLine;

    /** Takes what the client asked for when it connected. */
    public Settings(String user, Map<String, String> requested) {
        for (Setting setting : Setting.values()) {
            atStart.put(setting, setting.initialValue());
        }
        atStart.put(Setting.SESSION_AUTHORIZATION, user);
        requested.forEach((name, value) -> {
            Setting setting = Setting.named(name);
            atStart.put(setting, setting.normalize(value));
        });
        committed.putAll(atStart);
        commandLine = requested.keySet().stream().map(Setting::named).anyMatch(Setting.COMMAND_FORMAT::equals);
    }

    /** Gives the name and value of each setting that the client must be told of, and has not been yet. */
    public void reportChanges(BiConsumer<String, String> report) {
        for (Setting setting : Setting.REPORTED) {
            String value = get(setting);
            if (!value.equals(reported.put(setting, value))) {
                report.accept(setting.sqlName(), value);
            }
        }
    }

    String applicationName() {
        return get(Setting.APPLICATION_NAME);
    }

    /** Whether the client has said that it is the {@code shunt} command. */
    public boolean isCommandLine() {
        return commandLine;
    }

    public Zone timeZone() {
        return Zone.ofSetting(get(Setting.TIME_ZONE));
    }

    SearchPath searchPath() {
        return SearchPath.of(get(Setting.SEARCH_PATH), get(Setting.SESSION_AUTHORIZATION));
    }

    /** How long the client may be silent while it has a transaction open. It can shorten that, but not lengthen it. */
    public Duration idleTransactionLimit() {
        var asked = Duration.ofMillis(Long.parseLong(get(Setting.IDLE_TIMEOUT)));
        return asked.isZero() || asked.compareTo(LONGEST_IDLE_TRANSACTION) > 0 ? LONGEST_IDLE_TRANSACTION : asked;
    }

    Isolation defaultIsolation() {
        return Isolation.named(get(Setting.DEFAULT_ISOLATION));
    }

    boolean defaultReadOnly() {
        return get(Setting.DEFAULT_READ_ONLY).equals("on");
    }

    Duration statementTimeout() {
        return Duration.ofMillis(Long.parseLong(get(Setting.STATEMENT_TIMEOUT)));
    }

    String get(String name) {
        return get(Setting.named(name));
    }

    /** Without a value, it goes back to what it was when the client connected. */
    void set(String name, Optional<String> value, boolean untilTransactionEnds) {
        Setting setting = Setting.named(name);
        String normalized = value.map(setting::normalize).orElse(atStart.get(setting));
        if (normalized.length() > LONGEST_VALUE) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "a setting may have " + LONGEST_VALUE + " characters");
        }
        local.remove(setting);
        (untilTransactionEnds ? local : uncommitted).put(setting, normalized);
    }

    void resetAll() {
        local.clear();
        uncommitted.putAll(atStart);
    }

    /** Gives what puts the transaction's settings back to how they are now. */
    Runnable mark() {
        var uncommittedThen = new EnumMap<>(uncommitted);
        var localThen = new EnumMap<>(local);
        return () -> {
            rollBack();
            uncommitted.putAll(uncommittedThen);
            local.putAll(localThen);
        };
    }

    /** As it was when the client connected. */
    String initial(Setting setting) {
        return atStart.get(setting);
    }

    void commit() {
        committed.putAll(uncommitted);
        rollBack();
    }

    void rollBack() {
        uncommitted.clear();
        local.clear();
    }

    String get(Setting setting) {
        return local.getOrDefault(setting, uncommitted.getOrDefault(setting, committed.get(setting)));
    }
}
