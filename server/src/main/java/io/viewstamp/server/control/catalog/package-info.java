/**
 * Chooses the catalog group, and through it creates, deletes, restores and recovers namespaces. Runs on the control
 * event loop. {@link io.viewstamp.server.control.catalog.CatalogClient} sends the requests that {@link
 * io.viewstamp.server.control.catalog.CatalogHost} runs.
 */
@NullMarked
package io.viewstamp.server.control.catalog;

import org.jspecify.annotations.NullMarked;
