/** Tells the independent checker, which shares no type with the venue, what a client sends and gets back. */
@NullMarked
package kestrel.observer;

import org.jspecify.annotations.NullMarked;
