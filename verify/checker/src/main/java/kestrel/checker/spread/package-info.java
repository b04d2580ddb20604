/** A check that is divided among machines, and the streams between its parts. */
@NullMarked
package kestrel.checker.spread;

import org.jspecify.annotations.NullMarked;
