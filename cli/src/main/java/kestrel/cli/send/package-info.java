/** Sends a file of orders, and writes what comes back. {@link kestrel.cli.send.FileRun} is the way in. */
@NullMarked
package kestrel.cli.send;

import org.jspecify.annotations.NullMarked;
