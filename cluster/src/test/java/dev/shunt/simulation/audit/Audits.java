package dev.shunt.simulation.audit;

import dev.shunt.simulation.world.World;
import dev.shunt.topology.ClusterShape;
import java.util.List;

/** All the audits of one run. */
public record Audits(WriteAudit writes, ReadAudit reads, MigrationAudit migrations, ScanAudit scans) {
    public static Audits watching(World world, ClusterShape founders) {
        var writes = new WriteAudit(world);
        var migrations = new MigrationAudit(world, writes);
        var scans = new ScanAudit(world);
        List.of(new FenceAudit(world), new CopyAudit(world, founders), writes, migrations, scans)
                .forEach(world::watch);
        return new Audits(writes, new ReadAudit(world, writes, migrations), migrations, scans);
    }
}
