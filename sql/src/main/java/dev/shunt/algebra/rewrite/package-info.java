/** Rewrites that give the same rows for less work. They serve both ad-hoc queries and the planning of views. */
package dev.shunt.algebra.rewrite;
