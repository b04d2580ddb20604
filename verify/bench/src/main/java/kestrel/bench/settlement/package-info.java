/** Times settlement by itself, on the logs of a real run. */
@NullMarked
package kestrel.bench.settlement;

import org.jspecify.annotations.NullMarked;
