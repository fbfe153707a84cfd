package dev.shunt.demo;

import dev.shunt.algebra.SourceFile;
import dev.shunt.workload.Marks;
import dev.shunt.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The analyst's folder: a workload's graph, with some of its changes made and those between them left out. */
final class AnalystFolder {
    private final Workload workload;
    private final Map<String, SourceFile> files = new TreeMap<>();

    AnalystFolder(Workload workload) {
        this.workload = workload;
        workload.graph().forEach(file -> files.put(file.path(), file));
    }

    List<SourceFile> baseTables() {
        return Marks.addTo(workload.baseTables(), workload);
    }

    List<SourceFile> files() {
        return Marks.addTo(List.copyOf(files.values()), workload);
    }

    /** Takes the files that the change of this number edits, and gives its title. */
    String edit(String number) {
        List<SourceFile> before = workload.graph();
        for (Workload.Change change : workload.changes()) {
            if (change.name().startsWith(number)) {
                for (SourceFile file : change.graph()) {
                    if (!before.contains(file)) {
                        files.put(file.path(), file);
                    }
                }
                return change.title();
            }
            before = change.graph();
        }
        throw new IllegalArgumentException("the workload has no change " + number);
    }
}
