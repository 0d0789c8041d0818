/**
 * The load generator's view of a system under test; {@link io.viewstamp.testkit.driver.Driver} is the entry point.
 * Every method of a client is called on the client's event loop, and every future and listener must run there.
 */
@NullMarked
package io.viewstamp.testkit.driver;

import org.jspecify.annotations.NullMarked;
