package dev.shunt.admin;

import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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

    /** @param droppedNames as in {@link Users} */
    record UserList(
            List<User> users,
            @Since(Users.DROPPED_NAMES_LEVEL) Optional<List<String>> droppedNames) {}

    /** Or a group. */
    record User(String name, Role role, List<String> groups, boolean group) {}

    /** The node fills in {@code usersVersion} and {@code changeId}. It is refused if the users have changed since that version. */
    record ChangeUser(
            String author,
            UserChange change,
            @Since(5) Optional<Long> usersVersion,
            @Since(5) Optional<Long> changeId) {
        public ChangeUser {
            Objects.requireNonNull(change, "change is missing");
        }

        public ChangeUser(String author, UserChange change) {
            this(author, change, Optional.empty(), Optional.empty());
        }
    }

    record OwnPassword(
            String author,
            ScramVerifier verifier,
            @Since(5) Optional<Long> usersVersion,
            @Since(5) Optional<Long> changeId) {
        public OwnPassword {
            Objects.requireNonNull(author, "author is missing");
            Objects.requireNonNull(verifier, "verifier is missing");
        }

        public OwnPassword(String author, ScramVerifier verifier) {
            this(author, verifier, Optional.empty(), Optional.empty());
        }
    }

    record Changed(long usersVersion) {}
}
