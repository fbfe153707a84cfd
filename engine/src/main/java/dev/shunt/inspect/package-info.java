/**
 * Compares rows at one committed point: a view with what its definition gives, or a held version with the live one.
 * Definitions are run by the ad hoc query runner, which shares nothing with the planner or with the engine's operators.
 */
package dev.shunt.inspect;
