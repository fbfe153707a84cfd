package dev.shunt.security;

import dev.shunt.security.scram.ScramVerifier;
import java.util.Objects;
import java.util.Optional;

/** CREATE, ALTER or DROP USER. The password has become a verifier before it leaves the node that heard it. */
public record UserChange(Kind kind, String name, Optional<Role> role, Optional<ScramVerifier> verifier) {
    public UserChange {
        Objects.requireNonNull(kind, "kind is missing");
        Objects.requireNonNull(name, "name is missing");
    }

    public enum Kind {
        CREATE,
        ALTER,
        DROP,
        DROP_IF_EXISTS
    }

    public static UserChange ofPassword(String name, ScramVerifier verifier) {
        return new UserChange(Kind.ALTER, name, Optional.empty(), Optional.of(verifier));
    }
}
