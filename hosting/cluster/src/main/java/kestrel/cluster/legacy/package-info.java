/** What a cluster folder or a backup of release 0.6.0 or earlier needs before this release can run it. */
@NullMarked
package kestrel.cluster.legacy;

import org.jspecify.annotations.NullMarked;
