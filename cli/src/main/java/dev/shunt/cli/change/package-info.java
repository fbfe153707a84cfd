/** Commands that plan, apply, follow and undo a change of the graph. */
package dev.shunt.cli.change;
