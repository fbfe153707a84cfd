/**
 * Ad-hoc queries over one snapshot. Filters and projections next to a scan run on the shards ({@code scan}); the rest
 * runs on the node that was asked, as a tree of cursors that pull rows from each other ({@code operator}).
 */
package dev.shunt.query;
