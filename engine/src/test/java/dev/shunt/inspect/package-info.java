/** Tests of verify and diff, over the real planner and engine in this process. */
package dev.shunt.inspect;
