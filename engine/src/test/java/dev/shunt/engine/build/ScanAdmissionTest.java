package dev.shunt.engine.build;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScanAdmissionTest {
    private final ScanAdmission admission = new ScanAdmission(100);

    @Test
    void aScanWaitsUntilItsCopiesFitUnlessItHasNone() {
        assertThat(admission.tryAdmit(1, 60)).isTrue();
        assertThat(admission.tryAdmit(1, 30)).isTrue();
        assertThat(admission.tryAdmit(1, 60)).isFalse();
        assertThat(admission.tryAdmit(1, 0)).isTrue();
        admission.leave(1, 60);
        assertThat(admission.tryAdmit(1, 60)).isTrue();
    }

    @Test
    void everyMigrationCanBeginOneScanHoweverLarge() {
        assertThat(admission.tryAdmit(1, 500)).isTrue();
        assertThat(admission.tryAdmit(2, 500)).isTrue();
        assertThat(admission.tryAdmit(2, 1)).isFalse();
        admission.leave(2, 500);
        assertThat(admission.tryAdmit(2, 1)).isTrue();
    }
}
