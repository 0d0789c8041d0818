/** etcd's Lock and Election services, except for releases. Both keep a queue of candidates as keys. */
@NullMarked
package io.viewstamp.etcd.queue;

import org.jspecify.annotations.NullMarked;
