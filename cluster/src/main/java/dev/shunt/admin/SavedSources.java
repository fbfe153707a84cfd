package dev.shunt.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunt.dataflow.Catalog;

/** Prepares a source's record for a backup. */
public final class SavedSources {
    private SavedSources() {}

    /**
     * The record names the columns that the source has read, by table and slot. A restored table has other slots, so a
     * column that was dropped since would be taken for a new one of its name, which has yet to be read.
     */
    public static String withoutDroppedColumns(String record, Catalog catalog) {
        JsonNode saved = Json.read(record, JsonNode.class);
        for (Catalog.Writable table : catalog.tables().values()) {
            String id = Integer.toString(table.store().id().number());
            if (saved.path("column_names").get(id) instanceof ObjectNode names) {
                names.retain(table.namesByFirstSlot().keySet().stream()
                        .map(String::valueOf)
                        .toList());
            }
        }
        return Json.write(saved);
    }
}
