/** What a command's GRAPH may name: SQL files, a dbt project, or a saved plan. */
package dev.shunt.cli.input;
