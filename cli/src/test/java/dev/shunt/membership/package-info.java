/** Nodes come and go on real processes, while clients write, read and migrate. */
package dev.shunt.membership;
