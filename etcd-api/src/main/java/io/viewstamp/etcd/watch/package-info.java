/** etcd's Watch service. */
@NullMarked
package io.viewstamp.etcd.watch;

import org.jspecify.annotations.NullMarked;
