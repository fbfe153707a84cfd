package dev.shunt.session;

import dev.shunt.admin.Procedure;
import dev.shunt.admin.UserApi;
import dev.shunt.database.Database;
import dev.shunt.security.Login;
import dev.shunt.security.UserChange;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;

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
                && change.role().isEmpty()
                && change.groups().isEmpty()) {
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
                .filter(user -> !user.group())
                .map(user -> new Object[] {user.name(), user.role().sqlName()})
                .iterator();
    }

    /** Each group's name and members. */
    Iterator<Object[]> listGroups() {
        List<UserApi.User> all = UserApi.USERS.call(database, Procedure.NOTHING).users();
        return all.stream()
                .filter(UserApi.User::group)
                .map(group -> new Object[] {group.name(), membersOf(group.name(), all)})
                .iterator();
    }

    private static String membersOf(String group, List<UserApi.User> users) {
        return users.stream()
                .filter(user -> user.groups().contains(group))
                .map(UserApi.User::name)
                .collect(Collectors.joining(", "));
    }
}
