/** Slow, full and cut-off machines, acted out inside a test cluster's processes. */
@NullMarked
package kestrel.cluster.injection;

import org.jspecify.annotations.NullMarked;
