/**
 * Runs the capacity workloads against ZooKeeper, through {@link io.viewstamp.testkit.zookeeper.ZooKeeperDriver}.
 * Answers arrive on ZooKeeper's client threads and are handed to the worker's event loop.
 */
@NullMarked
package io.viewstamp.testkit.zookeeper;

import org.jspecify.annotations.NullMarked;
