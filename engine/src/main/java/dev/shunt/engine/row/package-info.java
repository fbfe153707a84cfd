/** What travels between the engine's operators: changes of rows, scans of rows, and the keys that order both. */
package dev.shunt.engine.row;
