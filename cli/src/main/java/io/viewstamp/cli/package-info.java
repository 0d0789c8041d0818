/**
 * The viewstamp command. {@link io.viewstamp.cli.Main} parses the arguments, runs one command on the calling thread,
 * and turns each failure into one line on standard error and an exit code.
 */
@NullMarked
package io.viewstamp.cli;

import org.jspecify.annotations.NullMarked;
