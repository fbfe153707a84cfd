package dev.shunt.cli.track;

import dev.shunt.admin.Declarations;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.track.BaseFile.Contents;
import dev.shunt.cli.track.BaseFile.Pending;
import dev.shunt.client.AdminClient;
import dev.shunt.merge.GrantMerge;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps a folder's base up to date. The base takes an edit once that is live, and never takes anybody else's.
 *
 * <p>A command may end before its migration does, as with a hold or Ctrl-C. So each request is noted as pending before it is
 * sent, and whichever command next finds its migration in the history settles it.
 */
public record Tracker(BaseFile file, AdminClient client) {
    private static final long NO_MIGRATION = 0;

    /** Empty if the folder has no base for this cluster. */
    public static Optional<Tracker> find(GraphInput input, AdminClient client) {
        return BaseFile.mayExistIn(input.folder())
                ? start(input, client).filter(tracker -> tracker.file.exists())
                : Optional.empty();
    }

    /** Empty if the cluster has never had a migration. */
    public static Optional<Tracker> start(GraphInput input, AdminClient client) {
        return client.graphId().map(id -> new Tracker(BaseFile.of(input.folder(), input.singleFile(), id), client));
    }

    /** The base, with what has become of its pending migrations. */
    public Contents settle(Declarations inFolder) {
        return file.update(stored -> {
            Contents base = stored.recognizing(inFolder).recognizing(Declarations.NONE);
            return base.pending().isEmpty() ? base : settleByHistory(base);
        });
    }

    /** A dbt project's text has every live table, so it does not tell which are its sources'. */
    public void noteSourcesOf(GraphInput input) {
        input.sourceTables().ifPresent(named -> file.update(base -> base.withSourceTables(named)));
    }

    public boolean knowsDeclarations() {
        return file.update(base -> base).knownDeclarations().isPresent();
    }

    /** Call before a saved plan edits declarations. A base with one fingerprint for all cannot take the edits, so it stops trusting that. */
    public void outdateFeeds() {
        file.update(base -> base.knownDeclarations().isPresent() ? base : base.withOutdatedFeeds());
    }

    /** Planning can take seconds, and the migration begins whether or not its command is still there. */
    public void sending(String token, List<DefinitionEdit> edits, List<Declared> declarations) {
        if (file.exists() && !(edits.isEmpty() && declarations.isEmpty())) {
            replace(
                    _ -> false,
                    Stream.of(new Pending(NO_MIGRATION, edits, Optional.of(token), Optional.of(declarations))));
        }
    }

    /** For a request that was answered without a migration. */
    public void nothingBegan(String token) {
        if (file.exists()) {
            replace(other -> other.token().equals(Optional.of(token)), Stream.empty());
        }
    }

    public void began(long migration, String token, List<DefinitionEdit> edits, List<Declared> declarations) {
        replace(
                other -> other.migration() == migration || other.token().equals(Optional.of(token)),
                Stream.of(new Pending(migration, edits, Optional.empty(), Optional.of(declarations))));
    }

    public void ended(MigrationReport outcome) {
        file.update(
                base -> base.pending().size() == 1 && base.pending().getFirst().migration() == outcome.id()
                        ? settle(base, List.of(outcome))
                        : settleByHistory(base));
    }

    /** For edits that the cluster had nothing to do for. */
    public void foundLive(List<DefinitionEdit> edits, List<Declared> declarations) {
        if (!edits.isEmpty()) {
            file.update(base -> base.with(withThoseLive(base.files(), edits), base.pending()));
        }
        if (!declarations.isEmpty()) {
            file.update(base -> base.declaring(declarations));
        }
    }

    private void replace(Predicate<Pending> old, Stream<Pending> added) {
        file.update(base -> base.with(
                base.files(),
                Stream.concat(base.pending().stream().filter(old.negate()), added)
                        .toList()));
    }

    private Contents settleByHistory(Contents base) {
        // A first base would take all the edits of a request that began nothing.
        List<Pending> numbered = base.pending().stream()
                .map(this::numbered)
                .filter(pending ->
                        pending.migration() != NO_MIGRATION || !base.files().isEmpty())
                .toList();
        return settle(base.with(base.files(), numbered), client.history().migrations());
    }

    /** A request that the cluster does not know is settled as a forgotten migration is, by what is live. */
    private Pending numbered(Pending pending) {
        return pending.token()
                .flatMap(client::migrationOf)
                .map(migration -> pending.numbered(migration.id()))
                .orElse(pending);
    }

    private Contents settle(Contents base, List<MigrationReport> history) {
        List<SourceFile> files = base.files();
        var unfinished = new ArrayList<Pending>();
        var declared = new ArrayList<Declared>();
        for (Pending pending : base.pending()) {
            Optional<MigrationReport> report = history.stream()
                    .filter(each -> each.id() == pending.migration())
                    .findFirst();
            if (report.filter(ended -> ended.phase() == Phase.DONE).isPresent()) {
                pending.declarations().ifPresent(declared::addAll);
            }
            if (report.isEmpty()
                    || (report.get().phase() == Phase.DONE
                            && report.get().tables().isEmpty())) {
                files = withThoseLive(files, pending.edits());
            } else if (report.get().phase() == Phase.DONE) {
                files = GraphText.edited(files, pending.edits());
            } else if (!report.get().phase().hasEnded()) {
                unfinished.add(pending);
            }
        }
        return base.with(files, unfinished).declaring(declared);
    }

    /**
     * The cluster does not learn of a table that is only reworded, so that stays an edit, which goes along with the next.
     * A first base starts from the live wording for the same reason.
     */
    private List<SourceFile> withThoseLive(List<SourceFile> base, List<DefinitionEdit> edits) {
        var live = new GraphText(client.liveSources());
        var taken = new ArrayList<DefinitionEdit>();
        // A grant may be live in other statements. Half of an edit would make its rights look new, or lose them.
        boolean takesGrants = base.isEmpty() || GrantMerge.areLive(edits, base, live);
        for (DefinitionEdit edit : edits) {
            if (GrantMerge.isOfAGrant(edit)) {
                if (takesGrants) {
                    taken.add(edit);
                }
            } else if (base.isEmpty() && live.isTable(edit.name())) {
                taken.add(new DefinitionEdit(edit.name(), edit.before(), live.get(edit.name())));
            } else if (base.isEmpty() || live.sqlOf(edit.name()).equals(edit.sqlAfter())) {
                taken.add(edit);
            }
        }
        return new GraphText(base).with(taken);
    }
}
