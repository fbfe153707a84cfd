package dev.shunt.sql.parse;

import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.TypeName;
import dev.shunt.value.SqlState;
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

    static final Pattern RENAMED = Pattern.compile("(?i)\\h*/\\*\\s*renamed\\s+from\\s+(.+?)\\s*\\*/");

    private final Tokens tokens;

    private DefinitionParser(String text) {
        this.tokens = new Tokens(text);
    }

    public static List<Definition> parse(String text) {
        return new DefinitionParser(text).definitions();
    }

    private List<Definition> definitions() {
        var definitions = new ArrayList<Definition>();
        while (!tokens.atEnd()) {
            if (!tokens.sees(";")) {
                definitions.add(definition());
            }
            if (!tokens.atEnd()) {
                tokens.expect(";");
            }
        }
        return List.copyOf(definitions);
    }

    private Definition definition() {
        int start = tokens.offset();
        if (tokens.accept("create", "table")) {
            return table(newName(), start);
        }
        if (tokens.accept("create", "materialized", "view")) {
            return view(newName(), start);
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
                        + " is not supported: a graph holds only CREATE TABLE and CREATE MATERIALIZED VIEW");
    }

    private Name newName() {
        tokens.accept("if", "not", "exists");
        tokens.acceptSchema();
        return tokens.name();
    }

    private Definition view(Name name, int start) {
        List<Name> columns = tokens.optionalNames();
        refuseStorageOptions();
        tokens.expect("as");
        var queries = new QueryParser(tokens);
        Query query = queries.query();
        tokens.refuse("with", "no", "data");
        tokens.accept("with", "data");
        return new Definition.View(name, columns, query, queries.inputs(), tokens.textSince(start));
    }

    /** It is a comment so that the file stays valid in PostgreSQL, and follows the name so that it is clear whose it is. */
    private Optional<String> formerName() {
        Matcher comment = RENAMED.matcher(tokens.gap());
        if (!comment.lookingAt()) {
            return Optional.empty();
        }
        try {
            var inner = new Tokens(comment.group(1));
            Name name = inner.name();
            if (!inner.atEnd()) {
                throw inner.unexpected();
            }
            return Optional.of(name.text());
        } catch (SourceError _) {
            throw SourceError.syntax(tokens.offset(), "\"renamed from\" must be followed by one name");
        }
    }

    private Definition table(Name name, int start) {
        Optional<String> formerName = formerName();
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
        refuseStorageOptions();
        return new Definition.Table(name, formerName, List.copyOf(columns), List.copyOf(key), tokens.textSince(start));
    }

    private Definition.Column column(List<Name> key) {
        Name name = tokens.name();
        Optional<String> formerName = formerName();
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
