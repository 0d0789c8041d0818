/**
 * Fast failure detection between nodes that share a group. Runs on the manager's thread. The entry point is {@link
 * io.viewstamp.management.detector.FailureDetector}.
 */
@NullMarked
package io.viewstamp.management.detector;

import org.jspecify.annotations.NullMarked;
