/** Orders each write and release against the calls that start after its cancellation. */
@NullMarked
package io.viewstamp.etcd.release;

import org.jspecify.annotations.NullMarked;
