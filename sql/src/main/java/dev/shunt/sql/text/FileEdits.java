package dev.shunt.sql.text;

import dev.shunt.algebra.SourceFile;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The difference between two versions of a graph's files, in whole files. Applying it parses nothing. */
public record FileEdits(List<SourceFile> written, List<String> removed) {
    public static final FileEdits NONE = new FileEdits(List.of(), List.of());

    public static FileEdits between(List<SourceFile> earlier, List<SourceFile> later) {
        Map<String, List<SourceFile>> before = earlier.stream().collect(Collectors.groupingBy(SourceFile::path));
        Map<String, List<SourceFile>> after = later.stream().collect(Collectors.groupingBy(SourceFile::path));
        return new FileEdits(
                later.stream()
                        .filter(file -> !after.get(file.path()).equals(before.get(file.path())))
                        .toList(),
                earlier.stream()
                        .map(SourceFile::path)
                        .filter(path -> !after.containsKey(path))
                        .toList());
    }

    public List<SourceFile> applyTo(List<SourceFile> files) {
        var replaced = new HashSet<>(removed);
        written.forEach(file -> replaced.add(file.path()));
        return Stream.concat(files.stream().filter(file -> !replaced.contains(file.path())), written.stream())
                .toList();
    }
}
