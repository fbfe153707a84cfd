package dev.shunt.storage.state;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.checkpoint.Manifest;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.trace.WidenedRun;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.trace.files.FileRun;
import dev.shunt.trace.files.NewFile;
import dev.shunt.trace.files.RunFile;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A shard at one seal, on its way to being a checkpoint. The runs on the heap go into one file, each trace's as one run, and a section
 * at the end of that describes the spaces that have changed. The others stay in the parent's sections.
 */
public final class Cut {
    /** Idle spaces whose description is longer get a file of their own, or it would be written again whenever its file dies. */
    private static final int MOST_CARRIED_BYTES = 16 << 10;

    private final CheckpointId id;
    private final SavedSpaces parent;
    private Map<Space, SpaceContents> sealed;
    private List<Filed> earlier;
    private final Map<String, RunFile> files = new LinkedHashMap<>();
    private final FileMaker maker;
    private final WorkContext work;
    private final Consumer<Filed> onFiled;
    private final Pins pins = new Pins();
    private volatile SavedSpaces saved;
    private Written written;

    /**
     * @param newFiles those that the parent does not have, which may be unflushed
     * @param runs lists all the checkpoint's runs
     */
    public record Written(Manifest manifest, List<RunFile> newFiles, Supplier<List<HeldRun>> runs) {}

    /** The runs that a checkpoint has written, for the next seal to take. */
    record Filed(Replacements replacements, RunFile file) {}

    /** @param earlier what the seal has not yet taken */
    Cut(
            CheckpointId id,
            SavedSpaces parent,
            Seal seal,
            List<Filed> earlier,
            FileMaker maker,
            WorkContext work,
            Consumer<Filed> onFiled) {
        this.id = id;
        this.parent = parent;
        this.sealed = seal.spaces();
        this.earlier = earlier;
        this.maker = maker;
        this.work = work;
        this.onFiled = onFiled;
        seal.files().forEach(this::include);
        earlier.forEach(filed -> include(filed.file));
        pins.accept(maker.replica().pin(files.values()));
    }

    CheckpointId id() {
        return id;
    }

    /** Empty until it has been written. */
    Optional<SavedSpaces> saved() {
        return Optional.ofNullable(saved);
    }

    Set<Run> heapRuns() {
        var runs = new HashSet<Run>();
        sealed.values().forEach(contents -> runs.addAll(contents.onHeap()));
        return runs;
    }

    private void include(RunFile file) {
        files.put(file.name(), file);
    }

    /** Blocks. Once it has succeeded, it gives the same again. The files stay until the state's next cut, or its closing. */
    public synchronized Written write() {
        if (written == null) {
            var spaces = new LinkedHashMap<>(sealed);
            earlier.forEach(filed -> replace(spaces, filed.replacements));
            List<Merge> merges = mergesOf(spaces);
            var changed = new LinkedHashMap<>(spaces);
            changed.entrySet()
                    .removeIf(each -> each.getValue().isSameAs(parent.spaces().get(each.getKey())));
            Map<Manifest.Section, Set<Space>> sections =
                    parent.sectionsToKeep(spaces.keySet(), changed.keySet(), files.keySet());
            var carried = new LinkedHashMap<>(spaces);
            carried.keySet()
                    .removeIf(space -> changed.containsKey(space) || sections.containsKey(parent.sectionOf(space)));
            if (SectionCodec.encode(carried).length > MOST_CARRIED_BYTES) {
                writeFile(List.of(), carried, sections);
            } else {
                changed.putAll(carried);
            }
            if (!changed.isEmpty()) {
                writeFile(merges, changed, sections).ifPresent(filed -> {
                    replace(spaces, filed.replacements);
                    onFiled.accept(filed);
                });
            }
            finish(spaces, sections);
        }
        return written;
    }

    private static void replace(Map<Space, SpaceContents> spaces, Replacements replacements) {
        spaces.replaceAll((_, contents) -> contents.onHeap().isEmpty() ? contents : replacements.applyTo(contents));
    }

    private static List<Merge> mergesOf(Map<Space, SpaceContents> spaces) {
        var merges = new LinkedHashSet<Merge>();
        var holders = new HashMap<Run, Integer>();
        spaces.values().forEach(contents -> contents.onHeap().forEach(run -> holders.merge(run, 1, Integer::sum)));
        spaces.forEach((space, contents) -> {
            if (space.role() == Space.Role.FROZEN) {
                contents.onHeap().forEach(holders::remove);
                contents.onHeap().forEach(run -> merges.add(Merge.move(run)));
            }
        });
        var stretches = new ArrayList<Merge>();
        spaces.forEach((space, contents) -> {
            for (Trace trace : contents.onHeap().isEmpty()
                    ? List.<Trace>of()
                    : contents.traces().values()) {
                trace.runs().stream()
                        .filter(WidenedRun.class::isInstance)
                        .flatMap(run -> run.parts().stream())
                        .filter(part -> !(part instanceof FileRun))
                        .forEach(part -> merges.add(Merge.move(part)));
                MergePolicy.forEachStretch(
                        trace,
                        run -> holders.getOrDefault(run, MergePolicy.LEFT_ALONE),
                        (from, until) -> stretches.add(Merge.of(space, trace, from, until)));
            }
        });
        // A run that has other neighbours in another trace is written by itself, so that the results fit every trace.
        var neighbours = new HashMap<Run, List<Run>>();
        stretches.forEach(merge -> merge.runs()
                .forEach(run ->
                        neighbours.merge(run, merge.runs(), (one, other) -> one.equals(other) ? one : List.of())));
        for (Merge merge : stretches) {
            if (merge.runs().stream().anyMatch(run -> neighbours.get(run).isEmpty())) {
                merge.runs().forEach(run -> merges.add(Merge.move(run)));
            } else {
                merges.add(merge);
            }
        }
        return List.copyOf(merges);
    }

    private Optional<Filed> writeFile(
            List<Merge> merges, Map<Space, SpaceContents> spaces, Map<Manifest.Section, Set<Space>> sections) {
        try (NewFile file = maker.create(pins, _ -> {})) {
            var writer = maker.writerOf(file);
            merges.forEach(merge -> merge.writeTo(writer, work));
            // A section names its files, and leaves their lengths and checksums to the manifest.
            var described = new LinkedHashMap<>(spaces);
            replace(described, new Replacements(merges, writer.runsIn(new RunFile(file.name(), 0, 0))));
            byte[] section = SectionCodec.encode(described);
            sections.put(
                    new Manifest.Section(
                            file.name(),
                            file.size(),
                            section.length,
                            CheckedFiles.checksum(section, 0, section.length)),
                    new LinkedHashSet<>(spaces.keySet()));
            file.append(section, 0, section.length);
            RunFile whole = file.finish();
            include(whole);
            return merges.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new Filed(new Replacements(merges, writer.runsIn(whole)), whole));
        }
    }

    private void finish(Map<Space, SpaceContents> spaces, Map<Manifest.Section, Set<Space>> sections) {
        Set<RunFile> fresh = new LinkedHashSet<>(files.values());
        for (RunFile file : parent.manifest().files()) {
            fresh.remove(file);
            if (sections.keySet().stream().anyMatch(section -> section.file().equals(file.name()))) {
                include(file);
            }
        }
        var manifest = new Manifest(id, List.copyOf(files.values()), List.copyOf(sections.keySet()));
        written = new Written(manifest, List.copyOf(fresh), () -> runsOf(spaces, fresh));
        saved = new SavedSpaces(manifest, spaces, sections);
        sealed = Map.of();
        earlier = List.of();
    }

    private static List<HeldRun> runsOf(Map<Space, SpaceContents> spaces, Set<RunFile> fresh) {
        var runs = new ArrayList<HeldRun>();
        spaces.forEach((space, contents) -> contents.traces().forEach((part, trace) -> {
            for (Run run : trace.runs().stream()
                    .flatMap(whole -> whole.parts().stream())
                    .toList()) {
                if (run instanceof FileRun filed) {
                    runs.add(new HeldRun(
                            space,
                            part,
                            filed.saved(),
                            fresh.contains(filed.saved().file())));
                }
            }
        }));
        return runs;
    }

    void release() {
        work.close();
        pins.close();
    }
}
