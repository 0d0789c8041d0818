/**
 * A node's HTTP listener: metrics, liveness, readiness and the status page. One event loop reads and authorizes
 * requests, and a virtual thread builds each response. The entry point is {@link
 * io.viewstamp.monitoring.MonitoringServer}.
 */
@NullMarked
package io.viewstamp.monitoring;

import org.jspecify.annotations.NullMarked;
