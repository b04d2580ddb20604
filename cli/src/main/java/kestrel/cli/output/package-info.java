/** What commands print. */
@NullMarked
package kestrel.cli.output;

import org.jspecify.annotations.NullMarked;
