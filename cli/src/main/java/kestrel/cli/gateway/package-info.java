/** Puts a gateway's APIs together from its cluster folder. */
@NullMarked
package kestrel.cli.gateway;

import org.jspecify.annotations.NullMarked;
