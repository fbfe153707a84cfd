/**
 * Runs the real coordinator, ledger, workers, engine and planner on one thread, with the clock, network, log and disks
 * drawn from a seed.
 *
 * <p>{@code mvn test -Dtest=RandomFaultsTest -Dsimulation.first=N -Dsimulation.seeds=1 -Dsimulation.trace=true} replays
 * seed N and prints what happens. {@code -Dsimulation.threads} speeds up a long run.
 */
package dev.shunt.simulation;
