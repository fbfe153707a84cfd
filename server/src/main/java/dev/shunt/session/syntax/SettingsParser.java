package dev.shunt.session.syntax;

import dev.shunt.session.syntax.Command.Assignment;
import dev.shunt.session.syntax.Command.Shown;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.value.Interval;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The many spellings of reading and changing a setting. Each method starts after the statement's first word. */
final class SettingsParser {
    private static final Map<String, String> SETTING_BY_FUNCTION = Map.of(
            "version", "version",
            "current_database", "current_database",
            "current_catalog", "current_database",
            "current_user", "session_authorization",
            "session_user", "session_authorization");

    /** The functions that need no parentheses, as their names are reserved. */
    private static final Set<String> RESERVED = Set.of("current_catalog", "current_user", "session_user");

    private final Lexer lexer;

    SettingsParser(Lexer lexer) {
        this.lexer = lexer;
    }

    Command set() {
        boolean local = lexer.accept("local");
        lexer.accept("session");
        if (lexer.accept("characteristics")) {
            lexer.expect("as", "transaction");
            return new Command.Assign("SET", transactionModes("default_"), local);
        } else if (lexer.accept("transaction")) {
            return new Command.Assign("SET", transactionModes(""), local);
        }
        boolean needsOperator = !lexer.at("time") && !lexer.at("names") && !lexer.at("schema");
        String setting = settingName();
        lexer.require(!needsOperator || lexer.accept('=') || lexer.accept("to"));
        Optional<String> value = lexer.accept("default") || lexer.accept("local")
                ? Optional.empty()
                : Optional.of(
                        String.join(", ", lexer.list(setting.equals("search_path") ? this::schema : this::value)));
        return new Command.Assign("SET", List.of(new Assignment(setting, value)), local);
    }

    Command reset() {
        return lexer.accept("all")
                ? new Command.ResetAll()
                : new Command.Assign("RESET", List.of(new Assignment(settingName(), Optional.empty())), false);
    }

    Command show() {
        String setting = settingName();
        return new Command.Show("SHOW", List.of(new Shown(setting, setting)));
    }

    /** Empty for an ordinary SELECT. */
    Optional<Command> inquiry() {
        var columns = new ArrayList<Shown>();
        do {
            Optional<Shown> column = settingFunction();
            if (column.isEmpty()) {
                return Optional.empty();
            }
            columns.add(
                    lexer.accept("as") ? new Shown(lexer.name(), column.get().setting()) : column.get());
        } while (lexer.accept(','));
        return lexer.atEnd() ? Optional.of(new Command.Show("SELECT 1", columns)) : Optional.empty();
    }

    List<Assignment> transactionModes(String prefix) {
        var modes = new ArrayList<Assignment>();
        while (!lexer.atEnd()) {
            if (lexer.accept("isolation")) {
                lexer.expect("level");
                String level = lexer.at("serializable") ? lexer.name() : lexer.name() + " " + lexer.name();
                modes.add(Assignment.of(prefix + "transaction_isolation", level));
            } else if (lexer.accept("read")) {
                lexer.require(lexer.at("only") || lexer.at("write"));
                modes.add(Assignment.of(
                        prefix + "transaction_read_only", lexer.take().equals("only") ? "on" : "off"));
            } else {
                lexer.accept("not");
                lexer.expect("deferrable");
            }
            lexer.accept(',');
        }
        return modes;
    }

    private Optional<Shown> settingFunction() {
        if (lexer.accept("pg_catalog")) {
            lexer.expect('.');
        }
        if (lexer.token() != TokenKind.WORD) {
            return Optional.empty();
        }
        String function = lexer.take();
        boolean called = lexer.accept('(');
        String setting = function.equals("current_setting") && called && lexer.atString()
                ? lexer.take().toLowerCase(Locale.ROOT)
                : SETTING_BY_FUNCTION.get(function);
        boolean complete = called ? lexer.accept(')') : RESERVED.contains(function);
        return setting != null && complete ? Optional.of(new Shown(function, setting)) : Optional.empty();
    }

    private String settingName() {
        if (lexer.accept("time")) {
            lexer.expect("zone");
            return "timezone";
        } else if (lexer.accept("transaction")) {
            lexer.expect("isolation", "level");
            return "transaction_isolation";
        } else if (lexer.accept("names")) {
            return "client_encoding";
        } else if (lexer.accept("schema")) {
            return "search_path";
        }
        String name = lexer.name();
        return (lexer.accept('.') ? name + "." + lexer.name() : name).toLowerCase(Locale.ROOT);
    }

    /** An offset given as an interval becomes its number of hours. */
    private String intervalZone() {
        lexer.require(lexer.atString());
        String text = lexer.take();
        TimeUnit last = lexer.accept("hour") ? TimeUnit.HOURS : TimeUnit.SECONDS;
        if (last == TimeUnit.HOURS && lexer.accept("to")) {
            lexer.expect("minute");
            last = TimeUnit.MINUTES;
        }
        // The last field is what a bare number counts, and anything finer is dropped.
        var offset = (Interval) ValueText.parse(text.matches("[-+.\\d\\s]+") ? text + " " + last : text, Type.INTERVAL);
        if (offset.months() != 0 || offset.days() != 0) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "a time zone's interval cannot have months or days");
        }
        long seconds = last.toSeconds(last.convert(offset.micros(), TimeUnit.MICROSECONDS));
        return BigDecimal.valueOf((double) seconds / TimeUnit.HOURS.toSeconds(1))
                .toPlainString();
    }

    /** In quotes if it would otherwise be read back as something else. */
    private String schema() {
        String name = value();
        return name.matches("[a-z_][a-z0-9_]*") ? name : CopyParser.quoted(name);
    }

    private String value() {
        if (lexer.accept("interval")) {
            return intervalZone();
        }
        String sign = lexer.accept('-') ? "-" : "";
        lexer.require(lexer.atName() || lexer.atString() || lexer.atNumber());
        return sign + lexer.take();
    }
}
