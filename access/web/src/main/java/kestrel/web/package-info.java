/** The HTTP and WebSocket API. */
@NullMarked
package kestrel.web;

import org.jspecify.annotations.NullMarked;
