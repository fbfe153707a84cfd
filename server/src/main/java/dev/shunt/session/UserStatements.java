package dev.shunt.session;

import dev.shunt.admin.Json;
import dev.shunt.admin.Protocol;
import dev.shunt.database.Database;
import dev.shunt.security.Login;
import dev.shunt.security.UserChange;
import java.util.Iterator;

/** Runs the statements about users, as commands to the coordinator. */
final class UserStatements {
    private final Database database;
    private final Login login;

    UserStatements(Database database, Login login) {
        this.database = database;
        this.login = login;
    }

    void change(UserChange change) {
        if (change.kind() == UserChange.Kind.ALTER
                && change.name().equals(login.name())
                && change.role().isEmpty()) {
            var request =
                    new Protocol.OwnPassword(login.name(), change.verifier().orElseThrow());
            database.administer(Protocol.CHANGE_OWN_PASSWORD, Json.write(request));
        } else {
            database.administer(Protocol.CHANGE_USER, Json.write(new Protocol.ChangeUser(login.name(), change)));
        }
    }

    /** Each user's name and role. */
    Iterator<Object[]> list() {
        return Json.read(database.administer(Protocol.USERS, "{}"), Protocol.UserList.class).users().stream()
                .map(user -> new Object[] {user.name(), user.role().sqlName()})
                .iterator();
    }
}
