/** Serves the gateways: takes their writes and loads, and tells their reads where the frontier is. */
package dev.shunt.coordinator.traffic;
