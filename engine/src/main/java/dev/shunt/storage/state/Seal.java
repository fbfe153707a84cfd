package dev.shunt.storage.state;

import dev.shunt.storage.checkpoint.Pin;
import dev.shunt.trace.Space;
import dev.shunt.trace.files.RunFile;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/**
 * A shard at the end of an epoch.
 *
 * @param pin has the files
 */
record Seal(Map<Space, SpaceContents> spaces, SortedSet<Space> names, List<RunFile> files, Pin pin) {}
