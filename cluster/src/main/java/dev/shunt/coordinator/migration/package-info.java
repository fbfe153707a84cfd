/** Plans, admits and swaps in migrations, and frees what they retained. */
package dev.shunt.coordinator.migration;
