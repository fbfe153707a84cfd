package dev.shunt.protocol;

import java.util.Map;

/**
 * The files of loads that may still be read. A file that is left out once is never needed again, so it is safe to act
 * on an old one of these.
 *
 * @param lastLoad the newest load that the log knew of
 * @param firstNeeded for each load that is open or not yet in a checkpoint, the number of its first such file
 */
public record KeptFiles(long lastLoad, Map<Long, Integer> firstNeeded) {
    public static final KeptFiles ALL = new KeptFiles(0, Map.of());

    public boolean keeps(LoadFile.Name file) {
        return file.load() > lastLoad || file.number() >= firstNeeded.getOrDefault(file.load(), Integer.MAX_VALUE);
    }
}
