/**
 * The state that every node holds, and the protocols that spread it: SWIM probes, flooding over an overlay of constant
 * degree, and anti-entropy. Runs on the manager's thread. The entry point is {@link
 * io.viewstamp.management.gossip.EntryStore}; the other classes fill it or interpret it.
 */
@NullMarked
package io.viewstamp.management.gossip;

import org.jspecify.annotations.NullMarked;
