/**
 * Surveys other nodes and describes the cluster's status and this node's readiness. Runs on the control event loop. The
 * entry points are {@link io.viewstamp.server.control.status.StatusReporter} and {@link
 * io.viewstamp.server.control.status.HealthCheck}.
 */
@NullMarked
package io.viewstamp.server.control.status;

import org.jspecify.annotations.NullMarked;
