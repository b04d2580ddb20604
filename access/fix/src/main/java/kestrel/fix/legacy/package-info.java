/** Readers of the session store's records that only earlier releases wrote. */
@NullMarked
package kestrel.fix.legacy;

import org.jspecify.annotations.NullMarked;
