/** {@code shunt demo}: Larkspur's month of changes, on a throwaway cluster. */
package dev.shunt.demo;
