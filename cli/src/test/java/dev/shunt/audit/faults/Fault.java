package dev.shunt.audit.faults;

/** Everything that can be done to a fleet. Each fault undoes itself. */
public enum Fault {
    KILL_COORDINATOR,
    KILL_FOLLOWER,
    FREEZE_COORDINATOR,
    FREEZE_FOLLOWER,
    FREEZE_OVER_A_MINUTE,
    KILL_MAJORITY,
    KILL_ALL,
    CUT_OFF,
    MUTE,
    DEAFEN,
    CUT_BETWEEN_FOLLOWERS,
    CUT_FROM_COORDINATOR,
    FLICKER,
    STORM,
    STUTTERING_COORDINATOR,
    STUTTERING_FOLLOWER,
    SLOW_NETWORK_AT_COORDINATOR,
    SLOW_NETWORK_AT_FOLLOWER,
    /** Needs root. */
    SLOW_DISK_AT_COORDINATOR,
    /** Needs root. */
    SLOW_DISK_AT_FOLLOWER,
    WIPED_DISK,
    OLD_DISK,
    DAMAGED_LOG,
    DAMAGED_SHARDS,
    PURGED_LOG,
    /** Needs three nodes. */
    OLD_DISK_IN_A_MAJORITY,
    /** Needs three nodes. */
    OLD_DISK_WITH_ONE_DEAD,
    /** Needs root. */
    FULL_DISK,
    /** Needs root. */
    ALL_DISKS_FULL,
    /** Needs root. */
    ELECTION_ON_FULL_DISKS,
    /** Needs a node that is not a voter. */
    GONE_FOR_GOOD,
    HOST_LOST;

    boolean fillsDisks() {
        return this == FULL_DISK || this == ALL_DISKS_FULL || this == ELECTION_ON_FULL_DISKS;
    }

    boolean stallsDisks() {
        return this == SLOW_DISK_AT_COORDINATOR || this == SLOW_DISK_AT_FOLLOWER;
    }

    void inflict(Stage stage) {
        var processes = new ProcessFaults(stage, name());
        var network = new NetworkFaults(stage, name());
        var brief = new BriefFaults(stage, name());
        var disks = new DiskFaults(stage, name());
        var slow = new SlowFaults(stage, name());
        switch (this) {
            case KILL_COORDINATOR -> processes.kill(stage.coordinator());
            case KILL_FOLLOWER -> processes.kill(stage.follower());
            case FREEZE_COORDINATOR -> processes.freeze(stage.coordinator(), 30);
            case FREEZE_FOLLOWER -> processes.freeze(stage.follower(), 30);
            case FREEZE_OVER_A_MINUTE -> processes.freeze(stage.coordinator(), 75);
            case KILL_MAJORITY -> processes.killMajority();
            case KILL_ALL -> processes.killAll();
            case CUT_OFF -> network.cutOff();
            case MUTE -> network.mute();
            case DEAFEN -> network.deafen();
            case CUT_BETWEEN_FOLLOWERS -> network.cutBetweenFollowers();
            case CUT_FROM_COORDINATOR -> network.cutFromCoordinator();
            case FLICKER -> brief.flicker();
            case STORM -> brief.storm();
            case STUTTERING_COORDINATOR -> slow.stutter(stage.coordinator());
            case STUTTERING_FOLLOWER -> slow.stutter(stage.follower());
            case SLOW_NETWORK_AT_COORDINATOR -> slow.slowNetwork(stage.coordinator());
            case SLOW_NETWORK_AT_FOLLOWER -> slow.slowNetwork(stage.follower());
            case SLOW_DISK_AT_COORDINATOR -> slow.slowDisk(stage.coordinator());
            case SLOW_DISK_AT_FOLLOWER -> slow.slowDisk(stage.follower());
            case WIPED_DISK -> disks.wipe();
            case OLD_DISK -> disks.returnFromOldCopy();
            case DAMAGED_LOG -> disks.damageLog();
            case DAMAGED_SHARDS -> disks.damageShards();
            case PURGED_LOG -> disks.missAPurge();
            case OLD_DISK_IN_A_MAJORITY -> disks.forgetAnAcknowledgedWrite();
            case OLD_DISK_WITH_ONE_DEAD -> disks.returnFromOldCopyWithOneDead();
            case FULL_DISK -> disks.fillOne();
            case ALL_DISKS_FULL -> disks.fillAll();
            case ELECTION_ON_FULL_DISKS -> disks.fillAllAndKillTheCoordinator();
            case GONE_FOR_GOOD -> processes.loseForGood();
            case HOST_LOST -> processes.loseHost();
        }
    }
}
