/** Times the three state machines by themselves, with no sockets, disks or other threads. */
@NullMarked
package kestrel.cli.machines;

import org.jspecify.annotations.NullMarked;
