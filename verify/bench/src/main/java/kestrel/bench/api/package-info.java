/** The load generator's clients of each API. They share no code with the APIs that they test. */
@NullMarked
package kestrel.bench.api;

import org.jspecify.annotations.NullMarked;
