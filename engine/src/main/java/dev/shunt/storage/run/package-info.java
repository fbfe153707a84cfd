/** Immutable sorted runs, and cursors that walk and merge entries without allocating for each. */
package dev.shunt.storage.run;
