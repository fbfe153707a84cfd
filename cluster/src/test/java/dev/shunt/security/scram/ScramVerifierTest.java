package dev.shunt.security.scram;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScramVerifierTest {
    private static final String SOFT_HYPHEN = Character.toString(0xAD);

    @Test
    void aPasswordLosesWhatClientsDropFromIt() {
        assertThat(ScramVerifier.of("soft" + SOFT_HYPHEN + "hyphen").matches("softhyphen"))
                .isTrue();
        assertThat(ScramVerifier.of("m²").matches("m2")).isTrue();
    }

    @Test
    void oneThatSaslPrepRefusesIsTakenAsItIs() {
        assertThat(ScramVerifier.of("m²😀").matches("m²😀")).isTrue();
        assertThat(ScramVerifier.of("m²😀").matches("m2😀")).isFalse();
        assertThat(ScramVerifier.of(SOFT_HYPHEN).matches(SOFT_HYPHEN + SOFT_HYPHEN))
                .isFalse();
    }
}
