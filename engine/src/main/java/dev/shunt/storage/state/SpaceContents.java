package dev.shunt.storage.state;

import dev.shunt.trace.Run;
import dev.shunt.trace.Trace;
import dev.shunt.trace.WidenedRun;
import dev.shunt.trace.files.FileRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What one space holds at one time. It never changes, so a space that has the same one has not changed. */
final class SpaceContents {
    static final SpaceContents NONE = new SpaceContents(Map.of(), Optional.empty());

    private final Map<String, Trace> traces;
    private final Optional<byte[]> note;
    private final List<FileRun> filed = new ArrayList<>();
    private final List<Run> onHeap = new ArrayList<>();
    private long heapBytes;

    /** Takes over the map. */
    SpaceContents(Map<String, Trace> traces, Optional<byte[]> note) {
        this.traces = Collections.unmodifiableMap(traces);
        this.note = note;
        for (Trace trace : traces.values()) {
            trace.runs().forEach(this::add);
        }
    }

    private void add(Run run) {
        if (run instanceof WidenedRun widened) {
            add(widened.narrower());
            add(widened.further());
        } else if (run instanceof FileRun inFile) {
            filed.add(inFile);
        } else {
            onHeap.add(run);
            heapBytes += run.heapBytes();
        }
    }

    Map<String, Trace> traces() {
        return traces;
    }

    Optional<byte[]> note() {
        return note;
    }

    List<FileRun> filed() {
        return filed;
    }

    List<Run> onHeap() {
        return onHeap;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** {@code other} may be null. */
    boolean isSameAs(SpaceContents other) {
        return equals(other)
                || (other != null
                        && traces.equals(other.traces)
                        && Arrays.equals(note.orElse(null), other.note.orElse(null)));
    }
}
