package dev.shunt.sql;

import dev.shunt.sql.bind.FromBinder;
import dev.shunt.sql.bind.Suggestions;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Puts each definition after those that it reads. It keeps its own stack, as a chain may be thousands long. */
final class DependencyOrder {
    private record Visit(Declaration declaration, Iterator<Name> remainingInputs) {}

    private final Map<String, Declaration> byName = new HashMap<>();
    private final Set<String> entered = new HashSet<>();
    private final Set<String> finished = new HashSet<>();
    private final Deque<Visit> path = new ArrayDeque<>();
    private final List<Declaration> order = new ArrayList<>();

    private final BiConsumer<Declaration, SourceError> errors;

    private DependencyOrder(BiConsumer<Declaration, SourceError> errors) {
        this.errors = errors;
    }

    /** Reports duplicates, missing inputs and cycles. */
    static List<Declaration> of(List<Declaration> declarations, BiConsumer<Declaration, SourceError> errors) {
        var sorter = new DependencyOrder(errors);
        declarations.forEach(sorter::register);
        declarations.forEach(sorter::visit);
        return List.copyOf(sorter.order);
    }

    private void register(Declaration declaration) {
        Declaration earlier = byName.putIfAbsent(declaration.name(), declaration);
        if (earlier != null) {
            errors.accept(
                    declaration,
                    new SourceError(
                            declaration.definition().name().offset(),
                            SqlState.DUPLICATE_TABLE,
                            (declaration.definition() instanceof Definition.Granting ? "\"" : "relation \"")
                                    + declaration.name() + "\" is already defined at " + earlier.place()));
        }
    }

    private void visit(Declaration root) {
        enter(root);
        while (!path.isEmpty()) {
            Visit current = path.getLast();
            if (current.remainingInputs().hasNext()) {
                find(current.remainingInputs().next(), current.declaration()).ifPresent(this::enter);
            } else {
                path.removeLast();
                finished.add(current.declaration().name());
                order.add(current.declaration());
            }
        }
    }

    private void enter(Declaration declaration) {
        if (entered.add(declaration.name())) {
            path.addLast(new Visit(declaration, declaration.inputs().iterator()));
        }
    }

    private Optional<Declaration> find(Name input, Declaration reader) {
        String name = input.text();
        if (!byName.containsKey(name) || byName.get(name).definition() instanceof Definition.Granting) {
            errors.accept(reader, FromBinder.noSuchRelation(input, Suggestions.hint(name, byName.keySet())));
        }
        if (byName.containsKey(name) && byName.get(name).definition() instanceof Definition.Index) {
            errors.accept(
                    reader,
                    new SourceError(input.offset(), SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is an index"));
        } else if (entered.contains(name) && !finished.contains(name)) {
            String cycle = path.stream()
                    .map(visit -> visit.declaration().name())
                    .dropWhile(member -> !member.equals(name))
                    .collect(Collectors.joining(" -> "));
            errors.accept(
                    reader,
                    new SourceError(
                            input.offset(),
                            SqlState.INVALID_DEFINITION,
                            "views read each other in a cycle: " + cycle + " -> " + name));
        }
        return Optional.ofNullable(byName.get(name));
    }
}
