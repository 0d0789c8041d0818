/** etcd's Lease service, except for revocation. */
@NullMarked
package io.viewstamp.etcd.lease;

import org.jspecify.annotations.NullMarked;
