/** Commands that only read: status, history, lineage and comparisons of rows. */
package dev.shunt.cli.look;
