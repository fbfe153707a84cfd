/** Time and ordering for the cluster's logic, behind an interface so that a simulation can supply both. */
package dev.shunt.loop;
