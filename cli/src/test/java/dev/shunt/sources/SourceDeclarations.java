package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.Declarations;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.SourceApi.MergeDeclarations;
import dev.shunt.admin.SourceSpec;
import dev.shunt.change.Edits;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.client.AdminClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Replaces a cluster's sources, and leaves its graph and sinks alone. It asks no origin first. */
public final class SourceDeclarations {
    private SourceDeclarations() {}

    public static void apply(AdminClient admin, Map<String, SourceSpec> sources) {
        ApplyReply reply = admin.apply(request(admin, sources));
        reply.problem().ifPresent(problem -> {
            throw new IllegalStateException(problem.message());
        });
        reply.migration()
                .ifPresent(begun ->
                        assertThat(admin.follow(begun, _ -> {}).phase()).isEqualTo(Phase.DONE));
    }

    static List<DeclarationEdit> edits(AdminClient admin, Map<String, SourceSpec> sources) {
        return admin
                .mergeDeclarations(new MergeDeclarations(
                        new Declarations(sources, Map.of()), Optional.empty(), false, List.of(), true, "rig"))
                .edits()
                .stream()
                .filter(edit -> edit.kind() == DeclarationEdit.Kind.SOURCE)
                .toList();
    }

    static ApplyRequest request(AdminClient admin, Map<String, SourceSpec> sources) {
        PlanRequest plan = new PlanRequest(List.of(), new PlanOptions(false, false, false, Optional.empty()))
                .with(Edits.tracked(List.of()))
                .declaring(edits(admin, sources));
        return ApplyRequest.of(plan, UUID.randomUUID().toString(), System.getProperty("user.name"));
    }
}
