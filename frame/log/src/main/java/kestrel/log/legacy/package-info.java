/** Readers of the file formats that only earlier releases wrote. */
@NullMarked
package kestrel.log.legacy;

import org.jspecify.annotations.NullMarked;
