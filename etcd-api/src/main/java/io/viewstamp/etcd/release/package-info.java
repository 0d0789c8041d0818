/** The calls that can release a lock: deletions, transactions, Unlock, Resign and LeaseRevoke. */
@NullMarked
package io.viewstamp.etcd.release;

import org.jspecify.annotations.NullMarked;
