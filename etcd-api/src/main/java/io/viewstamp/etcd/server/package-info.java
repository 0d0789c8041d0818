/** The listeners, the table of methods, and authorization. */
@NullMarked
package io.viewstamp.etcd.server;

import org.jspecify.annotations.NullMarked;
