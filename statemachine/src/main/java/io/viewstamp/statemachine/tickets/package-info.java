/** Orders the releases and withdrawals of the etcd API against the calls that start after their cancellation. */
@NullMarked
package io.viewstamp.statemachine.tickets;

import org.jspecify.annotations.NullMarked;
