/** Runs generations: cuts the log into epochs, paces them and takes checkpoints. */
package dev.shunt.coordinator.epoch;
