/** Many values of one column together: in memory as a {@link dev.shunt.value.vector.Vector}, and packed for the disk. */
package dev.shunt.value.vector;
