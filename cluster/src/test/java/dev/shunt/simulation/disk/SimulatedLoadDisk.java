package dev.shunt.simulation.disk;

import dev.shunt.ledger.Ledger;
import dev.shunt.load.LoadDisk;
import dev.shunt.protocol.LoadFile;
import dev.shunt.simulation.world.Weather;
import dev.shunt.simulation.world.World;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** The files of loads on a simulated disk. It checks each deletion against the {@code witness} of the log. */
public record SimulatedLoadDisk(World world, Supplier<Weather> weather, SimulatedDisk disk, Supplier<Ledger> witness)
        implements LoadDisk {
    @Override
    public void write(LoadFile.Name name, byte[] contents) throws IOException {
        if (disk.freeBytes() == 0 || world.chance(weather.get().diskFailure())) {
            world.count("load: a file could not be written");
            throw new IOException("cannot write " + name);
        }
        disk.loadFiles().put(name, contents);
    }

    @Override
    public byte[] read(LoadFile.Name name) throws IOException {
        if (!disk.loadFiles().containsKey(name) || world.chance(weather.get().diskFailure())) {
            world.count("load: a file could not be read");
            throw new IOException("cannot read " + name);
        }
        return disk.loadFiles().get(name);
    }

    @Override
    public void delete(LoadFile.Name name) {
        world.check(!witness.get().loads().keptFiles().keeps(name), "%s was deleted while it was needed", name);
        disk.loadFiles().remove(name);
    }

    @Override
    public List<LoadFile.Name> names() {
        return List.copyOf(disk.loadFiles().keySet());
    }
}
