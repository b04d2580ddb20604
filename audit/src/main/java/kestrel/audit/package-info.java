/** Reads a running cluster's logs and snapshots, and checks them. */
@NullMarked
package kestrel.audit;

import org.jspecify.annotations.NullMarked;
