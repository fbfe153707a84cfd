package dev.shunt.coordinator.command;

import dev.shunt.admin.StatusApi.FailingViews;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.Publication;
import java.util.List;
import java.util.stream.Stream;

/** Names the views that cannot be read because one of their checks holds a row. */
final class FailingRows {
    private FailingRows() {}

    /** A check that no live view has, such as one of a version that is held or retained, fails no read. */
    static List<FailingViews> in(Publication publication, Catalog catalog) {
        return publication.failures().stream()
                .map(failure ->
                        new FailingViews(viewsOf(failure, publication, catalog), failure.message(), failure.row()))
                .filter(group -> !group.views().isEmpty())
                .distinct()
                .toList();
    }

    /** A view that a rebuild has stopped is read from images of its stores, and so fails only by the image of a check. */
    private static List<String> viewsOf(RowFailure failure, Publication publication, Catalog catalog) {
        StoreId check = publication.originOf(failure.check());
        return catalog.relations().keySet().stream()
                .filter(view -> catalog.relations().get(view).checks().contains(check))
                .filter(view -> readFrom(view, check, publication).equals(failure.check()))
                .sorted()
                .toList();
    }

    private static StoreId readFrom(String view, StoreId store, Publication publication) {
        return Stream.concat(
                        publication.freeze().stream(),
                        publication.setAside().stream().flatMap(group -> group.freeze().stream()))
                .filter(freeze -> freeze.views().contains(view))
                .findFirst()
                .map(freeze -> freeze.images().getOrDefault(store, store))
                .orElse(store);
    }
}
