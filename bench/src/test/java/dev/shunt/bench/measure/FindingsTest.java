package dev.shunt.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.bench.report.Report.ReadFailure;
import dev.shunt.workload.Routines;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class FindingsTest {
    @Test
    void failedReadsAreReportedWithTheirReason() throws SQLException {
        var findings = new Findings();
        Routines.Task read = findings.tolerating(_ -> {
            throw Findings.naming("TABLE v", new SQLException("the point is lost", "40001"));
        });

        read.run(null);
        read.run(null);

        assertThat(findings.answers().readFailures())
                .containsExactly(new ReadFailure("40001 the point is lost, in: TABLE v", 2));
    }
}
