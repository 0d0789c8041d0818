/**
 * The node: wires the data plane, the control plane and storage together. It reaches clocks, threads, sockets and
 * files only through injected interfaces, so the simulator runs the same classes.
 */
@NullMarked
package io.viewstamp.server;

import org.jspecify.annotations.NullMarked;
