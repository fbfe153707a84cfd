package dev.shunt.topology;

import java.util.Locale;
import java.util.Optional;

/**
 * The version of each form in which bytes outlive a process or pass to another. A build reads only its own, and says so
 * of any other, so raising one stops the cluster. A release should only add to them, under a new {@link #featureLevel}.
 * {@code FormatsTest} fails if a shape changes in any other way.
 */
public enum Format {
    /** A node's folder: the log, its snapshots, the replicas and their checkpoint files. Nodes also send these. */
    DISK(6),
    /** Messages between nodes. */
    WIRE(5),
    /** The JSON between the command line and a node. */
    COMMANDS(2),
    /** A backup is the way from one disk format to the next, so whoever raises this must go on reading the earlier ones. */
    BACKUP(5);

    /** The connection's setting in which a client states its version of {@link #COMMANDS}. */
    public static final String COMMANDS_SETTING = "command_format";

    /** That at which every log begins, so the ledger can still replay it. Levels 1 to 3 were of releases whose folders are converted. */
    public static final int FIRST_FEATURE_LEVEL = 4;

    /** That of the oldest release beside which this one can run, 0.5. A coordinator raises a lower level before it does anything else. */
    public static final int LOWEST_RUNNING_LEVEL = 5;

    private static final int FEATURE_LEVEL = 7;

    /** What 0.5 and 0.6 read. It serves for text, and for the files of a cluster that may still go back to one of those. */
    public static final int PORTABLE_BACKUP = 4;

    /** That of the first release. */
    private static final int OLDEST_BACKUP = 2;

    private final int version;

    Format(int version) {
        this.version = version;
    }

    /** The newest that this release supports. It also runs at all from {@link #LOWEST_RUNNING_LEVEL} on. */
    public static int featureLevel() {
        return FEATURE_LEVEL;
    }

    /** The format of a backup that copies a cluster's files as they are. */
    public static int ofFileBackupAt(int featureLevel) {
        return featureLevel < 7 ? PORTABLE_BACKUP : BACKUP.version;
    }

    public int version() {
        return version;
    }

    /** Why {@code what}, which is in the version that was found, cannot be read; empty if it can. */
    public Optional<String> refusal(String what, int found) {
        if (found == version || (this == BACKUP && found >= OLDEST_BACKUP && found < version)) {
            return Optional.empty();
        }
        String way =
                this == DISK && found < version - 1 ? " Back it up with that release, and restore with this one." : "";
        return Optional.of(
                "%s is of %s release: it has %s format %d, where %d is needed.%s See Upgrades in docs/operations.md."
                        .formatted(
                                what,
                                found < version ? "an older" : "a newer",
                                name().toLowerCase(Locale.ROOT),
                                found,
                                version,
                                way));
    }
}
