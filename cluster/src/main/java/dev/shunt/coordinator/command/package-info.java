/** Answers the command line and the console: status, users and membership. */
package dev.shunt.coordinator.command;
