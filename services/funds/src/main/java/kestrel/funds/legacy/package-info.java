/** Tables that only the rules of earlier releases write. They are kept so that those logs replay to the same state. */
@NullMarked
package kestrel.funds.legacy;

import org.jspecify.annotations.NullMarked;
