/** Reads the CSV files that users give to commands. A file with any fault is refused whole. */
@NullMarked
package kestrel.cli.input;

import org.jspecify.annotations.NullMarked;
