/**
 * Linux process control that the JDK lacks: arbitrary signals, process groups, and a child process that cannot
 * outlive a deadline. {@link io.viewstamp.cli.process.Signal} is thread-safe.
 */
@NullMarked
package io.viewstamp.cli.process;

import org.jspecify.annotations.NullMarked;
