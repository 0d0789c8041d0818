/** etcd's KV service, and the translation of its requests and responses. */
@NullMarked
package io.viewstamp.etcd.kv;

import org.jspecify.annotations.NullMarked;
