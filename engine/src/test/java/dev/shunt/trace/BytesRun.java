package dev.shunt.trace;

import dev.shunt.value.ByteWriter;
import dev.shunt.work.WorkFailure;

/** A packed run in an array, which a test may damage. */
final class BytesRun extends PackedRun {
    final byte[] bytes;
    long bytesRead;

    BytesRun(RunSummary summary, byte[] bytes) {
        super(summary);
        this.bytes = bytes;
    }

    static BytesRun of(Run run) {
        return of(run, RunFormat.STRIPED);
    }

    static BytesRun of(Run run, RunFormat format) {
        var out = new ByteWriter();
        RunSummary summary = run.writeTo(out::writeBytes, format);
        return new BytesRun(summary, out.toByteArray());
    }

    static Trace packed(Trace trace) {
        return new Trace(
                trace.shape(), trace.runs().stream().<Run>map(BytesRun::of).toList());
    }

    @Override
    protected void read(long offset, byte[] into, int at, int length) {
        System.arraycopy(bytes, (int) offset, into, at, length);
        bytesRead += length;
    }

    @Override
    protected WorkFailure damage(long offset) {
        return new WorkFailure.DamagedFile("an array", "it fails its checksum at " + offset);
    }
}
