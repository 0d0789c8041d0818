/**
 * Keys, their history and transactions, entered through {@link io.viewstamp.statemachine.keys.KeyStore}. Runs on the
 * replica's event loop; another thread may read the immutable copies that a snapshot holds.
 */
@NullMarked
package io.viewstamp.statemachine.keys;

import org.jspecify.annotations.NullMarked;
