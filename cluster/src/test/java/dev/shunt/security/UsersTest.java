package dev.shunt.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.security.UserChange.Kind;
import dev.shunt.security.scram.ScramVerifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class UsersTest {
    private static final ScramVerifier FIRST = ScramVerifier.of("first");
    private static final UserChange CREATE_ANA = create("ana");
    private static final Users WITH_ANA = Users.AT_FIRST.after(CREATE_ANA);

    @Test
    void theFounderStaysAnAdmin() {
        var drop = new UserChange(Kind.DROP, Users.FOUNDER, Optional.empty(), Optional.empty());
        var demote = new UserChange(Kind.ALTER, Users.FOUNDER, Optional.of(Role.MIGRATE), Optional.empty());
        assertThatThrownBy(() -> WITH_ANA.after(drop)).hasMessageContaining("always stays an admin");
        assertThatThrownBy(() -> WITH_ANA.after(demote)).hasMessageContaining("always stays an admin");
    }

    @Test
    void aRepeatedRequestIsNotASecondUser() {
        assertThat(WITH_ANA.after(CREATE_ANA).accounts()).isEqualTo(WITH_ANA.accounts());
        assertThatThrownBy(() -> WITH_ANA.after(create("ana"))).hasMessageContaining("already exists");
    }

    @Test
    void aNameCannotForgeALineOfTheLog() {
        assertThatThrownBy(() -> WITH_ANA.after(create("a\nb"))).hasMessageContaining("a user's name is");
    }

    @Test
    void theFirstPasswordIsOnlyTheFoundersAndOnlyUntilItIsChanged() {
        var before = new Logins(_ -> WITH_ANA, Optional.of(FIRST));
        assertThat(logIn(before, "shunt", "first").flatMap(Login::role)).contains(Role.ADMIN);
        assertThat(logIn(before, "ana", "secret").flatMap(Login::role)).contains(Role.NONE);
        assertThat(logIn(before, "ana", "first")).isEmpty();
        assertThat(logIn(before, "nobody", "first")).isEmpty();

        Users changed = WITH_ANA.after(UserChange.ofPassword("shunt", ScramVerifier.of("second")));
        var after = new Logins(_ -> changed, Optional.of(FIRST));
        assertThat(logIn(after, "shunt", "first")).isEmpty();
        assertThat(logIn(after, "shunt", "second")).isPresent();

        var recovering = new Logins(_ -> changed.withFirstPassword(), Optional.of(FIRST));
        assertThat(logIn(recovering, "shunt", "first")).isPresent();
        assertThat(logIn(recovering, "ana", "first")).isEmpty();
    }

    @Test
    void aStrangerIsChallengedAlikeOnEveryNode() {
        var salts = new ArrayList<String>();
        for (String name : List.of("nobody", "nobody", "other")) {
            assertThat(new Logins(_ -> WITH_ANA, Optional.of(FIRST))
                            .check(name, decoy -> salts.add(decoy.salt()), "here"))
                    .isEmpty();
        }
        assertThat(salts.getFirst())
                .isEqualTo(salts.get(1))
                .isNotEqualTo(salts.get(2))
                .hasSameSizeAs(FIRST.salt());
    }

    @Test
    void aVerifierCanBeGivenInPlaceOfAPasswordAndIsNeverPrinted() {
        assertThat(ScramVerifier.of(FIRST.text()).matches("first")).isTrue();
        assertThat(CREATE_ANA.toString())
                .doesNotContain(CREATE_ANA.verifier().orElseThrow().storedKey());
    }

    private static UserChange create(String name) {
        return new UserChange(Kind.CREATE, name, Optional.empty(), Optional.of(ScramVerifier.of("secret")));
    }

    private static Optional<Login> logIn(Logins logins, String name, String password) {
        return logins.trusted(name).or(() -> logins.check(name, verifier -> verifier.matches(password), "here"));
    }
}
