/**
 * What all commands share: streams, exit codes, argument types and output formats. A command extends
 * {@link io.viewstamp.cli.command.BaseCommand} or {@link io.viewstamp.cli.command.ClientCommand}, and runs on the
 * main thread.
 */
@NullMarked
package io.viewstamp.cli.command;

import org.jspecify.annotations.NullMarked;
