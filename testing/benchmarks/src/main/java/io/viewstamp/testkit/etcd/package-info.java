/**
 * Load drivers that speak etcd's API, to etcd itself ({@link io.viewstamp.testkit.etcd.EtcdDriver}) and to Viewstamp
 * ({@link io.viewstamp.testkit.etcd.ViewstampEtcdDriver}). Both use the same client, which runs on one event loop.
 */
@NullMarked
package io.viewstamp.testkit.etcd;

import org.jspecify.annotations.NullMarked;
