package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.track.Declared;
import dev.shunt.cli.track.Tracker;
import dev.shunt.sql.text.DefinitionEdit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What a command is about to apply, and what it does besides.
 *
 * @param revert whether it goes back one version
 * @param message and {@code commit} are for the history, unless flags give others
 * @param tracker finds the base that is to take {@code ownEdits} and {@code ownDeclarations} once they are live. It is asked only after the request,
 *     as a cluster has no id before its first migration
 */
record PreparedChange(
        GraphInput input,
        PlanRequest request,
        ShuntToml settings,
        boolean revert,
        Optional<String> message,
        CompletableFuture<Optional<String>> commit,
        Supplier<Optional<Tracker>> tracker,
        Supplier<List<DefinitionEdit>> ownEdits,
        List<Declared> ownDeclarations,
        Optional<Audit> audit) {}
