package dev.shunt.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;

/** The releases that this one must run beside. {@code ./check} builds them. */
public enum ReleasedBuild {
    V0_5("f18330ba", 5),
    V0_6("2a98fe00", 6);

    private final String commit;
    private final int featureLevel;

    ReleasedBuild(String commit, int featureLevel) {
        this.commit = commit;
        this.featureLevel = featureLevel;
    }

    public int featureLevel() {
        return featureLevel;
    }

    /** Those that {@code scripts/release-logs} has recorded. */
    public Path logs() {
        return Path.of("cli/src/test/releases", commit, "logs");
    }

    public Path launcher() {
        return home().resolve("shunt");
    }

    /** The folder of its jars. */
    public Path libraries() {
        return home().resolve("target/lib");
    }

    private Path home() {
        Path home = Path.of(System.getProperty("user.home"), ".cache/shunt/releases", commit);
        assertThat(home.resolve("built")).as("a release that ./check has built").exists();
        return home;
    }
}
