/**
 * Linux process control that the JDK lacks: arbitrary signals, process groups, and a child process that cannot
 * outlive a deadline. All classes are thread-safe.
 */
@NullMarked
package io.viewstamp.cli.process;

import org.jspecify.annotations.NullMarked;
