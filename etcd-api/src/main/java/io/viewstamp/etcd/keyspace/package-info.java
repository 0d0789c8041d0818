/** A namespace as etcd clients see it, and the embedded client that reaches it. */
@NullMarked
package io.viewstamp.etcd.keyspace;

import org.jspecify.annotations.NullMarked;
