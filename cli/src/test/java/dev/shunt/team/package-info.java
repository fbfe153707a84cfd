/** Many people change one graph at once, under traffic and faults. */
package dev.shunt.team;
