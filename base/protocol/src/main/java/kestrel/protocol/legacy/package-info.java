/** Operators' actions that only the logs and ledgers of earlier releases hold. They are read and shown, and declined if sent again. */
@NullMarked
package kestrel.protocol.legacy;

import org.jspecify.annotations.NullMarked;
