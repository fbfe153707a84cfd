package dev.shunt.storage.state;

import dev.shunt.trace.Run;
import dev.shunt.trace.Trace;
import dev.shunt.trace.WidenedRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The results of some merges. A merge may end long after it began, so each is put into whichever traces then have its runs. */
final class Replacements {
    private record Result(Merge merge, Run run) {}

    private final Map<Run, List<Result>> byFirstRun = new HashMap<>();

    Replacements(List<Merge> merges, List<? extends Run> results) {
        for (int index = 0; index < merges.size(); index++) {
            byFirstRun
                    .computeIfAbsent(merges.get(index).runs().getFirst(), _ -> new ArrayList<>(1))
                    .add(new Result(merges.get(index), results.get(index)));
        }
    }

    /** Less the merges of any such run. */
    Replacements sparing(Predicate<Run> spared) {
        List<Result> kept = byFirstRun.values().stream()
                .flatMap(List::stream)
                .filter(result -> result.merge.runs().stream().noneMatch(spared))
                .toList();
        return new Replacements(
                kept.stream().map(Result::merge).toList(),
                kept.stream().map(Result::run).toList());
    }

    Stream<Run> inputs() {
        return byFirstRun.values().stream().flatMap(List::stream).flatMap(result -> result.merge.runs().stream());
    }

    /** The same object if nothing fits. */
    SpaceContents applyTo(SpaceContents contents) {
        Map<String, Trace> next = null;
        for (Map.Entry<String, Trace> each : contents.traces().entrySet()) {
            Trace trace = each.getValue();
            List<Run> runs = applyTo(trace);
            if (!runs.equals(trace.runs())) {
                next = next == null ? new LinkedHashMap<>(contents.traces()) : next;
                next.put(each.getKey(), new Trace(trace.shape(), List.copyOf(runs)));
            }
        }
        return next == null ? contents : new SpaceContents(next, contents.note());
    }

    private List<Run> applyTo(Trace trace) {
        var runs = new ArrayList<Run>(trace.runs().size());
        for (int index = 0; index < trace.runs().size(); ) {
            Result result = resultAt(trace, index);
            Run run = result == null ? withPartsMoved(trace.runs().get(index)) : result.run;
            if (run.rows() > 0) {
                runs.add(run);
            }
            index += result == null ? 1 : result.merge.runs().size();
        }
        return runs;
    }

    private Result resultAt(Trace trace, int index) {
        for (Result result : byFirstRun.getOrDefault(trace.runs().get(index), List.of())) {
            if (result.merge.fits(trace, index)) {
                return result;
            }
        }
        return null;
    }

    private Run withPartsMoved(Run run) {
        if (!(run instanceof WidenedRun widened)) {
            return run;
        }
        WidenedRun moved = widened.with(moved(widened.narrower()), moved(widened.further()));
        return moved.equals(widened) ? widened : moved;
    }

    private Run moved(Run part) {
        return byFirstRun.getOrDefault(part, List.of()).stream()
                .filter(result -> result.merge.runs().size() == 1)
                .map(Result::run)
                .findFirst()
                .orElseGet(() -> withPartsMoved(part));
    }
}
