/** Runs the jcstress races, which are in the packages of what they test. */
@NullMarked
package kestrel.races;

import org.jspecify.annotations.NullMarked;
