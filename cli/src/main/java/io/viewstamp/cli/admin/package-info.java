/** Commands for operators. Each is a blocking call of the Java client's administration API from the main thread. */
@NullMarked
package io.viewstamp.cli.admin;

import org.jspecify.annotations.NullMarked;
