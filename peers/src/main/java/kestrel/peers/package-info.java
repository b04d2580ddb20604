/** Runs Kestrel and its peers under the same load, each in processes of its own, and reports them side by side. */
@NullMarked
package kestrel.peers;

import org.jspecify.annotations.NullMarked;
