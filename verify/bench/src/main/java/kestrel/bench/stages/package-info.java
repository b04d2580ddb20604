/** Where requests spend their time, hop by hop. */
@NullMarked
package kestrel.bench.stages;

import org.jspecify.annotations.NullMarked;
