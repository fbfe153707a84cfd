package dev.shunt.session.syntax;

import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.value.SqlState;
import java.util.Optional;

/** CREATE, ALTER and DROP USER. Each method starts after the word USER. */
final class UserParser {
    private final Lexer lexer;
    private Optional<Role> role = Optional.empty();
    private Optional<ScramVerifier> verifier = Optional.empty();

    UserParser(Lexer lexer) {
        this.lexer = lexer;
    }

    Command create() {
        return withOptions("CREATE ROLE", UserChange.Kind.CREATE);
    }

    Command alter() {
        return withOptions("ALTER ROLE", UserChange.Kind.ALTER);
    }

    Command drop() {
        boolean ifExists = lexer.accept("if");
        if (ifExists) {
            lexer.expect("exists");
        }
        UserChange.Kind kind = ifExists ? UserChange.Kind.DROP_IF_EXISTS : UserChange.Kind.DROP;
        return new Command.ChangeUser("DROP ROLE", new UserChange(kind, lexer.name(), role, verifier));
    }

    private Command withOptions(String tag, UserChange.Kind kind) {
        String name = lexer.name();
        lexer.accept("with");
        do {
            option();
        } while (!lexer.atEnd());
        return new Command.ChangeUser(tag, new UserChange(kind, name, role, verifier));
    }

    /** Its errors quote nothing, as the word that is out of place may be the password, and clients log errors. */
    private void option() {
        lexer.accept("encrypted");
        lexer.accept("in");
        if (verifier.isEmpty() && lexer.accept("password") && lexer.atString()) {
            verifier = Optional.of(ScramVerifier.of(lexer.take()));
        } else if (role.isEmpty() && lexer.accept("role")) {
            role = Optional.of(Role.named(lexer.name())
                    .orElseThrow(() ->
                            lexer.error(SqlState.UNDEFINED_OBJECT, "the roles are read, write, migrate and admin")));
        } else {
            throw lexer.error(SqlState.SYNTAX_ERROR, "expected PASSWORD 'text', or ROLE and a role's name");
        }
    }
}
