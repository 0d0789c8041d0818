/**
 * The execution of log entries, entered through {@link io.viewstamp.statemachine.commands.LogExecutor}, and one
 * {@link io.viewstamp.statemachine.commands.CommandHandler} for each family of commands. Runs on the replica's event
 * loop.
 */
@NullMarked
package io.viewstamp.statemachine.commands;

import org.jspecify.annotations.NullMarked;
