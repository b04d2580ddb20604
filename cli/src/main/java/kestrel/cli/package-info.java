/** The kestrel command. */
@NullMarked
package kestrel.cli;

import org.jspecify.annotations.NullMarked;
