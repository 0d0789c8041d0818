/** Commands for elections. They run on the main thread; signal handlers have their own threads. */
@NullMarked
package io.viewstamp.cli.election;

import org.jspecify.annotations.NullMarked;
