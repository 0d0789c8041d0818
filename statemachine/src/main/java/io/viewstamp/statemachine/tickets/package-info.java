/** The primary's release tickets, which order a release of the etcd API before all calls that start after its cancellation. */
@NullMarked
package io.viewstamp.statemachine.tickets;

import org.jspecify.annotations.NullMarked;
