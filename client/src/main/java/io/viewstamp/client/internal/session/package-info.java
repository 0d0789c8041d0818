/**
 * Sessions, their renewals and grants, and elections. State belongs to the client loop unless a field is volatile or
 * atomic. The entry point is {@code SessionKeeper}.
 */
@NullMarked
package io.viewstamp.client.internal.session;

import org.jspecify.annotations.NullMarked;
