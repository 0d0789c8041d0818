/** JUnit annotations for the tests of all modules. */
@NullMarked
package io.viewstamp.testsupport;

import org.jspecify.annotations.NullMarked;
