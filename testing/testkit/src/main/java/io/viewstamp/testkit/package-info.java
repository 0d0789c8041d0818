/** The {@code viewstamp-test} command, which runs on the main thread from {@link io.viewstamp.testkit.Main}. */
@NullMarked
package io.viewstamp.testkit;

import org.jspecify.annotations.NullMarked;
