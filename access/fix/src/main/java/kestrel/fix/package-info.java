/**
 * The FIX 4.4 API. All that a session must remember is on a session store in funds, and nothing is sent before it is there, so
 * any gateway can carry on where another stopped. {@code wire} holds what both ends of a connection need.
 */
@NullMarked
package kestrel.fix;

import org.jspecify.annotations.NullMarked;
