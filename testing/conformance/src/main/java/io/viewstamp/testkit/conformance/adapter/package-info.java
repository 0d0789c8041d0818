/** The Java client's adapter: a process that executes the suite's commands. The entry point is JavaAdapter. */
@NullMarked
package io.viewstamp.testkit.conformance.adapter;

import org.jspecify.annotations.NullMarked;
