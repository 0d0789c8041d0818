/**
 * Viewstamped Replication for one group, entered through {@link io.viewstamp.replication.Replica}. It performs no
 * I/O and knows nothing of keys or gossip. One thread drives each replica, and all effects go through its {@link
 * io.viewstamp.replication.ReplicaHost}. Section numbers refer to Liskov and Cowling, <i>Viewstamped Replication
 * Revisited</i>.
 */
@NullMarked
package io.viewstamp.replication;

import org.jspecify.annotations.NullMarked;
