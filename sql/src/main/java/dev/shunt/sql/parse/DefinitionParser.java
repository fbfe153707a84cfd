package dev.shunt.sql.parse;

import dev.shunt.algebra.Renaming;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.TypeName;
import dev.shunt.value.Interval;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a file of a graph. */
public final class DefinitionParser {
    private static final Set<String> CREATE_MODIFIERS =
            Keywords.words("or replace unique temp temporary unlogged global local recursive foreign");
    private static final Set<String> OBJECTS =
            Keywords.words("table view index schema sequence function procedure trigger type domain extension");
    private static final Set<String> UNSUPPORTED_IN_TABLE =
            Keywords.words("unique check references generated deferrable initially like include");
    private static final Set<String> STORAGE_OPTIONS = Keywords.words("inherits partition using with tablespace");

    /** A quoted name may hold a line break. */
    static final Pattern RENAMED =
            Pattern.compile("(?i)\\h*/\\*\\s*renamed\\s+from\\s+(\"(?:[^\"]|\"\")*+\"|.+?)\\s*\\*/");

    /** Any block comment. One that says where a table's rows come from has that table as its name. */
    private static final Pattern COMMENT = Pattern.compile(
            "(?is)\\s*/\\*\\s*(?:(?:(?<split>split\\s+from)|merged\\s+with)\\s+(?<name>\"(?:[^\"]|\"\")*+\"|.+?)\\s*|.*?)\\*/");

    private final Tokens tokens;

    /** The name of the definition that is being parsed. */
    private Name current;

    private DefinitionParser(String text) {
        this.tokens = new Tokens(text);
    }

    /** Fails at the first error. */
    public static List<Definition> parse(String text) {
        List<Definition> definitions = parseAll(text);
        for (Definition definition : definitions) {
            if (definition instanceof Definition.Faulty faulty) {
                throw faulty.error();
            }
        }
        return definitions;
    }

    /** Goes on after a statement that is {@linkplain Definition.Faulty faulty}. */
    public static List<Definition> parseAll(String text) {
        try {
            return new DefinitionParser(text).definitions();
        } catch (SourceError unreadable) {
            return List.of(new Definition.Faulty(new Name(0, ""), unreadable, text, 0));
        }
    }

    /** The text with a semicolon after each statement that defines nothing, such as {@code COMMENT ON}, and lacks one. */
    public static String withRemarksEnded(String text) {
        var ended = new StringBuilder(text);
        try {
            new DefinitionParser(text).endsOfOpenRemarks().reversed().forEach(end -> ended.insert((int) end, ';'));
        } catch (SourceError _) {
            // Whoever parses the text reports it.
        }
        return ended.toString();
    }

    private List<Integer> endsOfOpenRemarks() {
        var ends = new ArrayList<Integer>();
        while (!tokens.atEnd()) {
            if (seesRemark()) {
                skipRemark();
                if (!tokens.sees(";")) {
                    ends.add(tokens.offset() - tokens.gap().length());
                }
            } else {
                tokens.skipStatement();
            }
            tokens.accept(";");
        }
        return ends;
    }

    private List<Definition> definitions() {
        var definitions = new ArrayList<Definition>();
        while (!tokens.atEnd()) {
            int start = tokens.offset();
            current = new Name(start, "");
            try {
                if (seesRemark()) {
                    skipRemark();
                    requireEnd();
                } else if (!tokens.sees(";")) {
                    Definition definition = definition();
                    requireEnd();
                    definitions.add(definition);
                }
            } catch (SourceError error) {
                tokens.skipStatement();
                definitions.add(new Definition.Faulty(current, error, "", start));
            }
            tokens.accept(";");
        }
        return List.copyOf(definitions);
    }

    private boolean seesRemark() {
        return tokens.sees("comment", "on")
                || tokens.sees("create", "schema")
                || tokens.sees("grant", "usage", "on", "schema");
    }

    /** A schema exists as soon as a name has it, everyone may use it, and a comment stays in its file. So none is a definition. */
    private void skipRemark() {
        if (tokens.accept("create", "schema")) {
            tokens.accept("if", "not", "exists");
            tokens.name();
        } else if (tokens.accept("grant", "usage", "on", "schema")) {
            tokens.list(tokens::name);
            tokens.expect("to");
            tokens.list(tokens::name);
        } else {
            while (!tokens.accept("is")) {
                if (tokens.sees(";")) {
                    throw tokens.unexpected();
                }
                tokens.next();
            }
            if (!tokens.accept("null")) {
                tokens.next(TokenKind.STRING);
            }
        }
    }

    private void requireEnd() {
        if (!tokens.atEnd() && !tokens.sees(";")) {
            throw tokens.unexpected();
        }
    }

    private Definition definition() {
        int start = tokens.offset();
        if (tokens.accept("create", "table")) {
            return table(newName(), start);
        }
        if (tokens.accept("set", "time", "zone")
                || tokens.accept("set", "timezone", "=")
                || tokens.accept("set", "timezone", "to")) {
            Token zone = tokens.peek().isName() ? tokens.next() : tokens.next(TokenKind.STRING);
            return new Definition.TimeZone(
                    new Name(start, Definition.TimeZone.NAME),
                    new Name(zone.start(), zone.text()),
                    tokens.textSince(start),
                    start);
        }
        if (tokens.accept("create", "materialized", "view")
                || tokens.accept("create", "view")
                || tokens.accept("create", "or", "replace", "view")) {
            return view(newName(), start);
        }
        if (tokens.accept("create", "index")) {
            return IndexParser.parse(tokens, start);
        }
        if (tokens.accept("grant")) {
            return GrantParser.parse(tokens, start);
        }
        if (tokens.sees("revoke")) {
            throw new SourceError(
                    start,
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "REVOKE is not supported in a graph: delete the GRANT, and apply");
        }
        if (tokens.sees("create", "role") || tokens.sees("create", "user")) {
            throw new SourceError(
                    start,
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "users and roles are no part of the graph: have an admin send this statement to the cluster");
        }
        if (tokens.sees("create", "unique", "index")) {
            throw new SourceError(
                    start,
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "CREATE UNIQUE INDEX is not supported: a write is committed before it reaches an index, so only a primary key is enforced. Leave out UNIQUE");
        }
        if (!tokens.seesAny(Keywords.COMMANDS)) {
            throw tokens.unexpected();
        }
        var command = new StringBuilder(tokens.next().text());
        while (tokens.seesAny(CREATE_MODIFIERS) || tokens.seesAny(OBJECTS)) {
            command.append(' ').append(tokens.next().text());
        }
        if (command.toString().equals("create")) {
            throw tokens.unexpected();
        }
        throw new SourceError(
                start,
                SqlState.FEATURE_NOT_SUPPORTED,
                command.toString().toUpperCase(Locale.ROOT)
                        + " is not supported: a graph holds tables, views, indexes, grants, schemas, comments and its time zone");
    }

    private Name newName() {
        tokens.accept("if", "not", "exists");
        List<Name> parts = tokens.ownName();
        current = new Name(parts.getLast().offset(), Tokens.joined(parts).text());
        return current;
    }

    private Definition view(Name name, int start) {
        List<Name> columns = tokens.optionalNames();
        long changelogMillis = changelog();
        refuseStorageOptions();
        tokens.expect("as");
        var queries = new QueryParser(tokens);
        Query query = queries.query();
        tokens.refuse("with", "no", "data");
        tokens.accept("with", "data");
        return new Definition.View(
                name,
                columns,
                query,
                queries.inputs(),
                queries.functions(),
                changelogMillis,
                tokens.textSince(start),
                start);
    }

    /** For how many milliseconds {@code WITH (changelog = '1 hour')} keeps changes, or 0 without it. */
    private long changelog() {
        if (!tokens.accept("with", "(", "changelog")) {
            return 0;
        }
        tokens.expect("=");
        Token time = tokens.next(TokenKind.STRING);
        tokens.expect(")");
        var interval = (Interval) SourceError.at(time.start(), () -> ValueText.parse(time.text(), Type.INTERVAL));
        long millis = Duration.ofDays((long) interval.months() * Interval.DAYS_PER_MONTH + interval.days())
                        .toMillis()
                + interval.micros() / 1000;
        if (millis < 1000) {
            throw new SourceError(
                    time.start(), SqlState.INVALID_PARAMETER_VALUE, "a changelog must be kept for at least 1 second");
        }
        return millis;
    }

    /** It is a comment so that the file stays valid in PostgreSQL, and follows the name so that it is clear whose it is. */
    private Optional<String> formerName(boolean ofTable) {
        Matcher comment = RENAMED.matcher(tokens.gap());
        return comment.lookingAt()
                ? Optional.of(nameIn(comment.group(1), ofTable)
                        .orElseThrow(() ->
                                SourceError.syntax(tokens.offset(), "\"renamed from\" must be followed by one name")))
                : Optional.empty();
    }

    private List<Renaming> moves(Name table) {
        var moves = new ArrayList<Renaming>();
        String gap = tokens.gap();
        for (Matcher comment = COMMENT.matcher(gap); comment.lookingAt(); comment.region(comment.end(), gap.length())) {
            if (comment.group("name") != null) {
                Renaming.Kind kind = comment.group("split") != null ? Renaming.Kind.SPLIT : Renaming.Kind.MERGED;
                // Before 0.6 such words were prose. Those that are no name stand for a table that does not exist.
                String words = comment.group("name");
                moves.add(new Renaming(
                        table.text(), Optional.empty(), nameIn(words, true).orElse(words), kind));
            }
        }
        return List.copyOf(moves);
    }

    private static Optional<String> nameIn(String text, boolean ofTable) {
        try {
            var inner = new Tokens(text);
            Name name = ofTable ? Tokens.joined(inner.qualifiedName()) : inner.name();
            return inner.atEnd() ? Optional.of(name.text()) : Optional.empty();
        } catch (SourceError _) {
            return Optional.empty();
        }
    }

    private Definition table(Name name, int start) {
        Optional<String> formerName = formerName(true);
        List<Renaming> moves = moves(name);
        if (tokens.sees("as")) {
            throw SourceError.unsupported(tokens.offset(), "CREATE TABLE AS");
        }
        var columns = new ArrayList<Definition.Column>();
        var key = new ArrayList<Name>();
        refuseStorageOptions();
        tokens.expect("(");
        do {
            boolean named = tokens.after("constraint", tokens::name).isPresent();
            tokens.refuse("foreign", "key");
            if (!tokens.peek().isName()) {
                refuseUnenforced();
            }
            if (named || tokens.sees("primary")) {
                expectFirstKey(key);
                key.addAll(tokens.parenthesizedList(tokens::name));
                refuseUnenforced();
            } else {
                columns.add(column(key));
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        Optional<Definition.Retention> retention = RetentionParser.options(tokens);
        Optional<Definition.Rollup> rollup = RetentionParser.rollup(tokens);
        refuseStorageOptions();
        return new Definition.Table(
                name,
                formerName,
                moves,
                List.copyOf(columns),
                List.copyOf(key),
                retention,
                rollup,
                tokens.textSince(start),
                start);
    }

    private Definition.Column column(List<Name> key) {
        Name name = tokens.name();
        Optional<String> formerName = formerName(false);
        TypeName type = TypeParser.type(tokens);
        boolean notNull = false;
        boolean nullable = false;
        Optional<Expr> defaultValue = Optional.empty();
        while (!tokens.sees(",") && !tokens.sees(")")) {
            tokens.after("constraint", tokens::name);
            refuseUnenforced();
            if (!nullable && tokens.accept("not", "null")) {
                notNull = true;
            } else if (!notNull && tokens.accept("null")) {
                nullable = true;
            } else if (defaultValue.isEmpty() && tokens.accept("default")) {
                defaultValue = Optional.of(new QueryParser(tokens).terms().term());
            } else if (tokens.accept("collate")) {
                TermParser.requirePlainCollation(tokens.name());
            } else {
                expectFirstKey(key);
                key.add(name);
            }
        }
        return new Definition.Column(name, formerName, type, notNull, defaultValue);
    }

    private void expectFirstKey(List<Name> key) {
        int offset = tokens.offset();
        tokens.expect("primary", "key");
        if (!key.isEmpty()) {
            throw new SourceError(offset, SqlState.INVALID_DEFINITION, "multiple primary keys are not allowed");
        }
    }

    private void refuseUnenforced() {
        if (tokens.seesAny(UNSUPPORTED_IN_TABLE)) {
            tokens.refuse(tokens.peek().text());
        }
    }

    private void refuseStorageOptions() {
        if (tokens.seesAny(STORAGE_OPTIONS)) {
            throw SourceError.unsupported(
                    tokens.offset(),
                    "the storage option " + tokens.peek().text().toUpperCase(Locale.ROOT));
        }
    }
}
