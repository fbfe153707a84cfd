/** Groups, on batches: totals that only add up, and the values behind each minimum and maximum. */
package dev.shunt.operator.group;
