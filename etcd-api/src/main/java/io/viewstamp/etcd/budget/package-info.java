/** The node's buffer budget, divided among etcd calls by priority. */
@NullMarked
package io.viewstamp.etcd.budget;

import org.jspecify.annotations.NullMarked;
