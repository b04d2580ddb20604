/** Puts a gateway's doors together from its cluster folder. */
@NullMarked
package kestrel.cli.gateway;

import org.jspecify.annotations.NullMarked;
