package dev.shunt.trace;

import dev.shunt.value.ByteWriter;

/** Appends the parts of one run, and tells where each lies. */
final class RunOutput {
    private final RunWriter.Output output;
    private long size;

    RunOutput(RunWriter.Output output) {
        this.output = output;
    }

    long size() {
        return size;
    }

    /** It empties the buffer. */
    Extent append(ByteWriter part) {
        var extent = new Extent(size, part.size(), Extent.checksum(part.array(), 0, part.size()));
        output.append(part.array(), 0, part.size());
        size += part.size();
        part.reset();
        return extent;
    }
}
