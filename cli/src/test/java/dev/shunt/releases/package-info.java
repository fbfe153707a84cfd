/** Makes the fixtures of the released builds. It drives each release only through its own launcher and SQL. */
package dev.shunt.releases;
