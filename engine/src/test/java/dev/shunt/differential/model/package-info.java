/**
 * Random tables, views, writes and edits, as SQL text with just enough structure to edit it. Nothing here uses the
 * product's code. Only SQL whose answer PostgreSQL determines is drawn; {@link Domain} says how.
 */
package dev.shunt.differential.model;
