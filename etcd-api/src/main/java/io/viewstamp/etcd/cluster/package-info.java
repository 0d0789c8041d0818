/** etcd's Cluster and Maintenance services. */
@NullMarked
package io.viewstamp.etcd.cluster;

import org.jspecify.annotations.NullMarked;
