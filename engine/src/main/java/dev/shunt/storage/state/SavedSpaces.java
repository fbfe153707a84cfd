package dev.shunt.storage.state;

import dev.shunt.storage.checkpoint.Manifest;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.trace.files.FileRun;
import dev.shunt.trace.files.RunFile;
import dev.shunt.trace.files.SavedRun;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The spaces as one checkpoint has them, with all their runs in files.
 *
 * @param sections the spaces that each describes, even if a later one describes them again
 */
record SavedSpaces(Manifest manifest, Map<Space, SpaceContents> spaces, Map<Manifest.Section, Set<Space>> sections) {
    private static final int MOST_SECTIONS = 16;

    /** Forks share their runs again. */
    static SavedSpaces read(Manifest manifest, CheckedFiles checked) {
        var files = new HashMap<String, RunFile>();
        manifest.files().forEach(file -> files.put(file.name(), file));
        var runs = new HashMap<SavedRun, Run>();
        var latest = new LinkedHashMap<Space, Supplier<SpaceContents>>();
        var sections = new LinkedHashMap<Manifest.Section, Set<Space>>();
        for (Manifest.Section section : manifest.sections()) {
            Map<Space, Supplier<SpaceContents>> described = SectionCodec.decode(
                    checked.read(section.file(), section.offset(), section.bytes(), section.checksum()),
                    name -> files.getOrDefault(name, new RunFile(name, 0, 0)),
                    saved -> runs.computeIfAbsent(saved, _ -> FileRun.open(checked, saved)));
            latest.putAll(described);
            sections.put(section, new LinkedHashSet<>(described.keySet()));
        }
        var spaces = new LinkedHashMap<Space, SpaceContents>();
        latest.forEach((space, contents) -> spaces.put(space, contents.get()));
        return new SavedSpaces(manifest, spaces, sections);
    }

    /** The one that counts for a space of this checkpoint. */
    Manifest.Section sectionOf(Space space) {
        for (Manifest.Section section : manifest.sections().reversed()) {
            if (sections.get(section).contains(space)) {
                return section;
            }
        }
        throw new IllegalArgumentException(space + " is not in " + manifest.id());
    }

    /**
     * Those that the next checkpoint should name too. One goes if it describes a dropped space, if most of it no longer counts, or if it
     * would keep a file of dead runs alive.
     */
    Map<Manifest.Section, Set<Space>> sectionsToKeep(Set<Space> held, Set<Space> changed, Set<String> filesWithRuns) {
        var kept = new LinkedHashMap<Manifest.Section, Set<Space>>();
        sections.forEach((section, described) -> {
            long counting = described.stream()
                    .filter(space ->
                            !changed.contains(space) && sectionOf(space).equals(section))
                    .count();
            if (held.containsAll(described)
                    && 2 * counting > described.size()
                    && (section.offset() == 0 || filesWithRuns.contains(section.file()))) {
                kept.put(section, described);
            }
        });
        if (kept.size() > MOST_SECTIONS) {
            kept.clear();
        }
        return kept;
    }
}
