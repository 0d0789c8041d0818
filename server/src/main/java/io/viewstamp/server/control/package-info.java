/**
 * The control plane of a node: connects gossip and placement to the local replicas, keeps the catalog, and runs
 * administrative requests. Everything runs on the control event loop and reaches clocks, sockets and disks only
 * through {@link io.viewstamp.server.api.DataPlane}. The entry point is {@link
 * io.viewstamp.server.control.ClusterController}.
 */
@NullMarked
package io.viewstamp.server.control;

import org.jspecify.annotations.NullMarked;
