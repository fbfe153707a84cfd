package dev.shunt.session.syntax;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** Reads one statement as far as is needed to know what to do with it. */
public final class CommandParser {
    private static final Set<String> DEFINING = Set.of("create", "alter", "drop", "refresh", "comment");
    private static final Set<String> UNSUPPORTED =
            Set.of("analyze", "do", "execute", "listen", "merge", "notify", "prepare", "truncate", "vacuum");

    private final Span sql;
    private final Lexer lexer;
    private final SettingsParser settings;

    private CommandParser(Span sql) {
        this.sql = sql;
        this.lexer = new Lexer(sql);
        this.settings = new SettingsParser(lexer);
    }

    public static Command parse(Span statement) {
        Command command = new CommandParser(statement).statement();
        return switch (command) {
            case Command.CopyTo copy
            when new Lexer(copy.sql()).at("subscribe") ->
                new CommandParser(copy.sql()).subscribe(Optional.of(copy.format()), Optional.empty());
            case Command.Declare declare
            when new Lexer(declare.sql()).at("subscribe") ->
                new CommandParser(declare.sql()).subscribe(Optional.empty(), Optional.of(declare.cursor()));
            case Command _ -> command;
        };
    }

    private Command subscribe(Optional<CopyFormat> copy, Optional<String> cursor) {
        lexer.expect("subscribe");
        lexer.accept("to");
        WrittenName view = lexer.tableName();
        boolean resumes = lexer.accept("after") && !lexer.accept("null");
        Optional<String> after = resumes ? textOrParameter() : Optional.empty();
        lexer.require(lexer.atEnd());
        return new Command.Subscribe(view, after, resumes && after.isEmpty(), copy, cursor);
    }

    private Command statement() {
        if (atModification()) {
            return new Command.Modify(sql);
        } else if (lexer.accept("select")) {
            return settings.inquiry().orElseGet(() -> new Command.Query(sql));
        } else if (lexer.at('(') || lexer.at("values") || lexer.at("table")) {
            return new Command.Query(sql);
        } else if (lexer.at("with")) {
            return afterCommonTables();
        }
        if (lexer.at("subscribe")) {
            return subscribe(Optional.empty(), Optional.empty());
        }
        if (lexer.accept("explain")) {
            return explain();
        }
        if (lexer.accept("declare")) {
            return new Command.Declare(new CursorParser(lexer).declaration(), query());
        }
        lexer.require(lexer.token() == TokenKind.WORD);
        Command command = utility();
        lexer.require(lexer.atEnd());
        return command;
    }

    private boolean atModification() {
        return lexer.at("insert") || lexer.at("update") || lexer.at("delete");
    }

    private Command afterCommonTables() {
        for (int depth = 0; !lexer.atEnd() && !(depth == 0 && lexer.at("select")); lexer.advance()) {
            if (depth == 0 && atModification()) {
                return new Command.Modify(sql);
            }
            depth += lexer.at('(') ? 1 : lexer.at(')') ? -1 : 0;
        }
        return new Command.Query(sql);
    }

    private Command utility() {
        String verb = lexer.take();
        return switch (verb) {
            case "begin" -> {
                skipTransactionWord();
                yield new Command.Begin(settings.transactionModes(""));
            }
            case "start" -> {
                lexer.expect("transaction");
                yield new Command.Begin(settings.transactionModes(""));
            }
            case "commit", "end" -> ending(new Command.Commit());
            case "rollback", "abort" -> rollback();
            case "savepoint" -> new Command.Savepoint(lexer.name());
            case "release" -> new Command.Release(savepointName());
            case "fetch", "move" -> new CursorParser(lexer).fetch(verb.equals("move"));
            case "close" -> new Command.Close(lexer.accept("all") ? Optional.empty() : Optional.of(lexer.name()));
            case "unlisten" -> {
                lexer.take();
                yield new Command.Harmless("UNLISTEN");
            }
            case "lock" -> lock();
            case "set" -> settings.set();
            case "reset" -> settings.reset();
            case "show" -> show();
            case "create" -> aboutUser(verb).create();
            case "alter" -> aboutUser(verb).alter();
            case "drop" -> aboutUser(verb).drop();
            case "grant" -> new UserParser(lexer, true).grant();
            case "revoke" -> new UserParser(lexer, true).revoke();
            case "discard" -> {
                lexer.expect("all");
                yield new Command.DiscardAll();
            }
            case "deallocate" -> {
                lexer.accept("prepare");
                yield new Command.Deallocate(lexer.accept("all") ? Optional.empty() : Optional.of(lexer.name()));
            }
            case "copy" -> new CopyParser(sql, lexer).copy();
            case "call" -> call();
            case "flush" -> new Command.Flush();
            default -> throw refusal(verb);
        };
    }

    private Command show() {
        if (lexer.accept("tables")) {
            return new Command.ShowTables();
        }
        if (lexer.accept("roles")) {
            return new Command.ShowRoles();
        }
        return lexer.accept("users") ? new Command.ShowUsers() : settings.show();
    }

    private UserParser aboutUser(String verb) {
        boolean isUser = lexer.accept("user");
        if (!isUser && !lexer.accept("role")) {
            throw refusal(verb);
        }
        return new UserParser(lexer, isUser);
    }

    /** The options that only add figures are accepted, and change nothing. */
    private Command explain() {
        boolean analyze = false;
        if (lexer.accept('(')) {
            do {
                String option = lexer.name();
                String value = lexer.at(',') || lexer.at(')') ? "on" : lexer.take();
                if (option.equals("format") && !value.equalsIgnoreCase("text")) {
                    throw lexer.error(SqlState.FEATURE_NOT_SUPPORTED, "EXPLAIN has only the text format");
                }
                analyze |= option.equals("analyze") && (Boolean) ValueText.parse(value, Type.BOOLEAN);
            } while (lexer.accept(','));
            lexer.expect(')');
        } else {
            analyze = lexer.accept("analyze");
            lexer.accept("verbose");
        }
        return new Command.Explain(query(), analyze);
    }

    /** The rest of the statement. */
    private Span query() {
        var rest = new Span(sql.script(), lexer.start(), sql.end());
        if (atModification()) {
            throw lexer.error(SqlState.FEATURE_NOT_SUPPORTED, "only a SELECT can be used here");
        }
        lexer.require(!lexer.atEnd());
        return rest;
    }

    private Command rollback() {
        skipTransactionWord();
        return lexer.accept("to") ? new Command.RollbackTo(savepointName()) : ending(new Command.Rollback());
    }

    private String savepointName() {
        lexer.accept("savepoint");
        return lexer.name();
    }

    private Command lock() {
        lexer.accept("table");
        lexer.list(lexer::tableName);
        if (!(lexer.accept("in") && lexer.accept("access") && lexer.accept("share"))) {
            throw lexer.error(
                    SqlState.FEATURE_NOT_SUPPORTED, "nothing is ever locked, so LOCK has only the mode ACCESS SHARE");
        }
        lexer.expect("mode");
        lexer.accept("nowait");
        return new Command.Harmless("LOCK TABLE");
    }

    private Command ending(Command command) {
        skipTransactionWord();
        if (lexer.at("and")) {
            throw lexer.error(SqlState.FEATURE_NOT_SUPPORTED, "chained transactions are not supported");
        }
        return command;
    }

    private void skipTransactionWord() {
        if (lexer.at("transaction") || lexer.at("work")) {
            lexer.advance();
        }
    }

    private Command call() {
        if (!lexer.accept("shunt")) {
            throw lexer.error(SqlState.UNDEFINED_FUNCTION, "the only procedures are those named shunt.COMMAND");
        }
        lexer.expect('.');
        String command = lexer.name();
        lexer.expect('(');
        Optional<String> request;
        if (lexer.at(')')) {
            request = Optional.of("{}");
        } else {
            request = textOrParameter();
        }
        lexer.expect(')');
        return new Command.Administer(command, request);
    }

    /** Drivers that put parameters into the text wrap them in parentheses. */
    private Optional<String> textOrParameter() {
        boolean wrapped = lexer.accept('(');
        Optional<String> request = Optional.empty();
        if (lexer.atString()) {
            request = Optional.of(lexer.take());
        } else {
            lexer.require(lexer.token() == TokenKind.PLACEHOLDER && lexer.take().equals("1"));
        }
        lexer.require(!wrapped || lexer.accept(')'));
        return request;
    }

    private SqlException refusal(String verb) {
        var first = new Lexer(sql);
        String shown = verb.toUpperCase(Locale.ROOT);
        if (DEFINING.contains(verb)) {
            return first.error(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    shown + " is not accepted here: put the definitions in .sql files and run `shunt apply`");
        }
        return UNSUPPORTED.contains(verb)
                ? first.error(SqlState.FEATURE_NOT_SUPPORTED, shown + " is not supported")
                : first.unexpected();
    }
}
