/** Checks what clients saw against the promises, sharing no code with the services. */
@NullMarked
package kestrel.checker;

import org.jspecify.annotations.NullMarked;
