/** The commands that create certificates and tokens, and the format of the access file. All run on the caller's thread. */
@NullMarked
package io.viewstamp.cli.security;

import org.jspecify.annotations.NullMarked;
