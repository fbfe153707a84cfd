/** Brings each view to the normal form, with the views that it reads written out, and finds where it can fail. */
package dev.shunt.planner.normalize;
