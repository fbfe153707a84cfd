/** Makes one person's edits to a graph that others change too, and says whose work they would undo. */
package dev.shunt.merge;
