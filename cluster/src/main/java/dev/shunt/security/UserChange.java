package dev.shunt.security;

import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** A change of one user or group. The password has become a verifier before it leaves the node that heard it. */
public record UserChange(
        Kind kind, String name, Optional<Role> role, Optional<ScramVerifier> verifier, List<String> groups) {
    public UserChange {
        Objects.requireNonNull(kind, "kind is missing");
        Objects.requireNonNull(name, "name is missing");
        groups = groups == null ? List.of() : List.copyOf(groups);
    }

    public UserChange(Kind kind, String name, Optional<Role> role, Optional<ScramVerifier> verifier) {
        this(kind, name, role, verifier, List.of());
    }

    public enum Kind {
        CREATE,
        ALTER,
        DROP,
        DROP_IF_EXISTS,
        CREATE_GROUP,
        /** Adds the user to the groups, and gives it at least the role. */
        GRANT,
        /** Takes the groups away, and the role if that is the user's. */
        REVOKE,
        /** For a restore: counts the name as a dropped one, unless a user or group has it. */
        @Since(Users.DROPPED_NAMES_LEVEL)
        REMEMBER_DROPPED
    }

    public static UserChange ofPassword(String name, ScramVerifier verifier) {
        return new UserChange(Kind.ALTER, name, Optional.empty(), Optional.of(verifier));
    }
}
