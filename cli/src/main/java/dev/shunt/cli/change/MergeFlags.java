package dev.shunt.cli.change;

import dev.shunt.admin.Declarations;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Edits;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.track.BaseFile;
import dev.shunt.cli.track.Selector;
import dev.shunt.cli.track.Tracker;
import dev.shunt.client.AdminClient;
import dev.shunt.merge.GrantSelection;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Option;

/** The flags that say which of a folder's definitions are applied. */
final class MergeFlags {
    @Option(
            names = {"-s", "--select"},
            arity = "1..*",
            paramLabel = "SELECTOR",
            description = "Only these, as in dbt: name, +name, name+, @name, path:DIR, tag:TAG, state:modified.")
    private List<String> select = List.of();

    @Option(names = "--exclude", arity = "1..*", paramLabel = "SELECTOR", description = "Not these.")
    private List<String> exclude = List.of();

    @Option(
            names = "--base",
            paramLabel = "OLD_GRAPH",
            description =
                    "Change only what differs from these definitions. For a checkout that has no base of its own.")
    private Optional<Path> base = Optional.empty();

    // Gets an edit past a conflict; there is no gain to measure. Off, as it undoes a colleague's work. Turn it on once
    // you have brought their change into your files. journal/merging-edits.md has the merge, and docs/teams.md this
    // flag.
    @Option(
            names = "--overwrite",
            description = "Yours win where your files conflict with somebody else's changes, or would undo them.")
    private boolean overwrite;

    /**
     * @param edits empty if the whole folder is to take the place of the live graph
     * @param tracker present if the folder has a base of its own, which {@code edits} start from
     */
    record Scope(Optional<Edits> edits, Optional<Tracker> tracker, FolderDeclarations declarations) {}

    boolean overwrites() {
        return overwrite;
    }

    boolean isAnyGiven() {
        return selects() || base.isPresent() || overwrite;
    }

    /** Whether there may be edits in the folder that are not applied, or the other way round. */
    boolean narrows() {
        return selects() || base.isPresent();
    }

    GraphInput read(Path graph, AdminClient client) throws IOException {
        GraphInput input = GraphInput.read(graph, client::liveSources, folder -> baseOf(folder, client));
        if (input.project().isPresent()) {
            input.project().get().requireNoLaterEdit();
        }
        return input;
    }

    private Optional<GraphInput> baseOf(Path folder, AdminClient client) throws IOException {
        if (base.isPresent()) {
            return Optional.of(GraphInput.readEarlier(base.get(), client::liveSources));
        }
        ShuntToml settings = ShuntToml.beside(folder);
        return Tracker.find(new GraphInput(folder, List.of()), client)
                .flatMap(found -> settled(found, settings))
                .map(kept -> new GraphInput(
                        folder,
                        kept.files(),
                        Optional.empty(),
                        Map.of(),
                        Optional.empty(),
                        kept.sourceTables().map(Set::copyOf)));
    }

    private static Optional<BaseFile.Contents> settled(Tracker tracker, ShuntToml settings) {
        return Optional.of(tracker.settle(settings.declarations().orElse(Declarations.NONE)))
                .filter(kept -> !kept.files().isEmpty());
    }

    /** @throws dev.shunt.value.SqlException if the folder has a syntax error */
    Scope scopeOf(GraphInput input, ShuntToml settings, AdminClient client) throws IOException {
        Optional<Declarations> wanted = settings.declarations().filter(_ -> !selects());
        if (base.isPresent()) {
            GraphInput old = GraphInput.readEarlier(base.get(), client::liveSources);
            Declarations before = ShuntToml.beside(old.folder()).declarations().orElse(Declarations.NONE);
            // Today's file says nothing of what was declared then.
            FolderDeclarations declarations = ShuntToml.isShared(old.folder(), input.folder())
                    ? new FolderDeclarations(wanted, Optional.empty(), true, List.of())
                    : FolderDeclarations.since(before, wanted);
            return new Scope(since(old.sources(), input, List.of()), Optional.empty(), declarations);
        }
        Optional<Tracker> tracker = Tracker.find(input, client);
        tracker.ifPresent(found -> found.noteSourcesOf(input));
        Optional<BaseFile.Contents> own = tracker.flatMap(found -> settled(found, settings));
        if (own.isPresent()) {
            List<Long> pending = own.get().pending().stream()
                    .map(BaseFile.Pending::migration)
                    .toList();
            return new Scope(
                    since(own.get().files(), input, pending),
                    tracker,
                    FolderDeclarations.since(own.get(), wanted, pending));
        }
        return selects()
                ? new Scope(
                        Optional.of(selectedWithoutBase(input, client)),
                        Optional.empty(),
                        FolderDeclarations.withoutBase(wanted))
                : new Scope(Optional.empty(), tracker, FolderDeclarations.withoutBase(wanted));
    }

    private Optional<Edits> since(List<SourceFile> old, GraphInput input, List<Long> pending) {
        List<DefinitionEdit> edits = GraphText.editsBetween(old, input.sources());
        return Optional.of(new Edits(pick(edits, input), true, overwrite, pending));
    }

    /** What is only live may be a colleague's, so nothing is dropped. */
    private Edits selectedWithoutBase(GraphInput input, AdminClient client) {
        List<SourceFile> live = client.liveSources();
        List<DefinitionEdit> edits = GraphText.editsBetween(live, input.sources()).stream()
                .filter(edit -> edit.after().isPresent())
                .toList();
        List<DefinitionEdit> picked = pick(edits, input);
        new GrantSelection(new GraphText(input.sources()), edits).requireNoneOnlyLive(new GraphText(live), picked);
        return new Edits(picked, false, overwrite, List.of());
    }

    private List<DefinitionEdit> pick(List<DefinitionEdit> edits, GraphInput input) {
        return selects() ? new Selector(input, new GraphText(input.sources()), edits).pick(select, exclude) : edits;
    }

    private boolean selects() {
        return !select.isEmpty() || !exclude.isEmpty();
    }
}
