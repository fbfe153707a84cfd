package dev.shunt.session;

import dev.shunt.admin.Procedure;
import dev.shunt.admin.UserApi;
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
                    new UserApi.OwnPassword(login.name(), change.verifier().orElseThrow());
            UserApi.CHANGE_OWN_PASSWORD.call(database, request);
        } else {
            UserApi.CHANGE_USER.call(database, new UserApi.ChangeUser(login.name(), change));
        }
    }

    /** Each user's name and role. */
    Iterator<Object[]> list() {
        return UserApi.USERS.call(database, Procedure.NOTHING).users().stream()
                .map(user -> new Object[] {user.name(), user.role().sqlName()})
                .iterator();
    }
}
