/** The calls that write keys or revoke a lease. */
@NullMarked
package io.viewstamp.etcd.write;

import org.jspecify.annotations.NullMarked;
