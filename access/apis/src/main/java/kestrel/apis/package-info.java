/** What the FIX and HTTP APIs of a gateway share. */
@NullMarked
package kestrel.apis;

import org.jspecify.annotations.NullMarked;
