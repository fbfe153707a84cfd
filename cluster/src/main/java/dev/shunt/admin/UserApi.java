package dev.shunt.admin;

import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.scram.ScramVerifier;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Lists and changes users. */
public interface UserApi {
    Procedure<Procedure.Empty, UserList> USERS =
            new Procedure<>("users", Role.ADMIN, Procedure.Empty.class, UserList.class);

    Procedure<ChangeUser, Changed> CHANGE_USER =
            new Procedure<>("change_user", Role.ADMIN, ChangeUser.class, Changed.class);

    Procedure<OwnPassword, Changed> CHANGE_OWN_PASSWORD =
            new Procedure<>("change_own_password", Role.NONE, OwnPassword.class, Changed.class);

    Set<String> CHANGES = Set.of(CHANGE_USER.name(), CHANGE_OWN_PASSWORD.name());

    record UserList(List<User> users) {}

    /** Or a group. */
    record User(String name, Role role, List<String> groups, boolean group) {}

    record ChangeUser(String author, UserChange change) {
        public ChangeUser {
            Objects.requireNonNull(change, "change is missing");
        }
    }

    record OwnPassword(String author, ScramVerifier verifier) {
        public OwnPassword {
            Objects.requireNonNull(author, "author is missing");
            Objects.requireNonNull(verifier, "verifier is missing");
        }
    }

    record Changed(long usersVersion) {}
}
