/** Copies a running etcd into a new namespace. See journal/decisions/etcd-import.md. */
@NullMarked
package io.viewstamp.cli.migration;

import org.jspecify.annotations.NullMarked;
