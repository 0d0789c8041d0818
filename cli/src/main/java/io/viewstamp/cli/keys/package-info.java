/** Commands that read, write and watch keys. Each is a blocking call of the Java client from the main thread. */
@NullMarked
package io.viewstamp.cli.keys;

import org.jspecify.annotations.NullMarked;
