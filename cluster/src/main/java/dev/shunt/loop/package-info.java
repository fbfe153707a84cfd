/** Time and ordering for the cluster's logic, behind an interface so that a simulation can supply both. And how soon threads run. */
package dev.shunt.loop;
