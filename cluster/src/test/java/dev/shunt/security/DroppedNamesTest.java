package dev.shunt.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.security.scram.ScramVerifier;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DroppedNamesTest {
    @ParameterizedTest
    @EnumSource(names = {"CREATE", "CREATE_GROUP"})
    void aDroppedNameIsFreeOnlyOnceItsGrantsHaveGone(UserChange.Kind create) {
        Users users = Users.AT_FIRST
                .after(change(create, "ana"), _ -> true)
                .after(change(UserChange.Kind.DROP, "ana"), _ -> true)
                .after(change(create, "ben"), _ -> true);

        assertThatThrownBy(() -> users.after(change(create, "ana"), _ -> true)).hasMessageContaining("would inherit");
        assertThat(users.after(change(create, "ana"), "ben"::equals).droppedNames())
                .isEmpty();
    }

    @Test
    void aRestoreRemembersOnlyANameThatNobodyHas() {
        Users users = Users.AT_FIRST
                .after(change(UserChange.Kind.CREATE, "ben"), _ -> true)
                .after(change(UserChange.Kind.REMEMBER_DROPPED, "ben"), _ -> true)
                .after(change(UserChange.Kind.REMEMBER_DROPPED, "ana"), _ -> true)
                .after(change(UserChange.Kind.REMEMBER_DROPPED, "ana"), _ -> true);

        assertThat(users.droppedNames()).contains(List.of("ana"));
        assertThat(users.find("ben")).isPresent();
    }

    private static UserChange change(UserChange.Kind kind, String name) {
        return new UserChange(kind, name, Optional.empty(), Optional.of(ScramVerifier.of("x")));
    }
}
