package dev.shunt.protocol;

import java.util.List;

/** A run of committed writes: first those that came through the log, and then those in the files. */
public record Portion(ChangeBlock changes, List<LoadFile> files) {}
