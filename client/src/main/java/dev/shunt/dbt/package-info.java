/** Reads a dbt project's compiled manifest as a graph's SQL files. docs/dbt.md has the rules. */
package dev.shunt.dbt;
