package dev.shunt.session.syntax;

import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The statements about users and roles. Each method starts after the word USER, ROLE, GRANT or REVOKE. */
final class UserParser {
    private final Lexer lexer;
    private final List<String> groups = new ArrayList<>();
    private Optional<Role> role = Optional.empty();
    private Optional<ScramVerifier> verifier = Optional.empty();
    private boolean logsIn;

    /** As in PostgreSQL, USER differs from ROLE only in that it {@code logsIn} without being told to. */
    UserParser(Lexer lexer, boolean logsIn) {
        this.lexer = lexer;
        this.logsIn = logsIn;
    }

    Command create() {
        String name = lexer.name();
        lexer.accept("with");
        if (logsIn || !lexer.accept("nologin")) {
            options();
        }
        if (!logsIn && hasOptions()) {
            throw lexer.error(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a role is a group of users, with no password or roles of its own; use CREATE USER");
        }
        return change("CREATE ROLE", logsIn ? UserChange.Kind.CREATE : UserChange.Kind.CREATE_GROUP, name);
    }

    Command alter() {
        String name = lexer.name();
        lexer.accept("with");
        options();
        if (!hasOptions()) {
            throw unknownOption();
        }
        return change("ALTER ROLE", UserChange.Kind.ALTER, name);
    }

    Command drop() {
        boolean ifExists = lexer.accept("if");
        if (ifExists) {
            lexer.expect("exists");
        }
        return change("DROP ROLE", ifExists ? UserChange.Kind.DROP_IF_EXISTS : UserChange.Kind.DROP, lexer.name());
    }

    Command grant() {
        return change("GRANT ROLE", UserChange.Kind.GRANT, memberAfter("to"));
    }

    Command revoke() {
        return change("REVOKE ROLE", UserChange.Kind.REVOKE, memberAfter("from"));
    }

    private String memberAfter(String preposition) {
        roles();
        if (lexer.at("on") || lexer.at("privileges") || lexer.at('(')) {
            throw lexer.error(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "privileges are part of the graph: add the GRANT to its .sql files, or delete it there, and run `shunt apply`");
        }
        lexer.expect(preposition);
        String member = lexer.name();
        if (lexer.at(',')) {
            throw lexer.error(SqlState.FEATURE_NOT_SUPPORTED, "name one user in each statement");
        }
        return member;
    }

    private Command change(String tag, UserChange.Kind kind, String name) {
        return new Command.ChangeUser(tag, new UserChange(kind, name, role, verifier, groups));
    }

    private void options() {
        while (!lexer.atEnd()) {
            lexer.accept("encrypted");
            boolean in = lexer.accept("in");
            if (verifier.isEmpty() && lexer.accept("password")) {
                if (!lexer.atString()) {
                    throw unknownOption();
                }
                verifier = Optional.of(ScramVerifier.of(lexer.take()));
            } else if (role.isEmpty() && groups.isEmpty() && lexer.accept("role")) {
                roles();
            } else if (!in && lexer.accept("login")) {
                logsIn = true;
            } else {
                throw unknownOption();
            }
        }
    }

    private boolean hasOptions() {
        return verifier.isPresent() || role.isPresent() || !groups.isEmpty();
    }

    private void roles() {
        List<String> names = lexer.list(lexer::name);
        role = names.stream().flatMap(name -> Role.named(name).stream()).max(Comparator.naturalOrder());
        names.stream().filter(name -> Role.named(name).isEmpty()).forEach(groups::add);
    }

    /** It quotes nothing, as the word that is out of place may be the password, and clients log errors. */
    private SqlException unknownOption() {
        return lexer.error(SqlState.SYNTAX_ERROR, "expected PASSWORD 'text', or ROLE and a role's name");
    }
}
