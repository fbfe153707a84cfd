/** Finds which live base table and column each desired one is, and where its rows hold it. */
package dev.shunt.planner.tables;
