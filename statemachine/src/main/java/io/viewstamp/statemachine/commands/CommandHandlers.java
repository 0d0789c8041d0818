package io.viewstamp.statemachine.commands;

import io.viewstamp.protocol.Command;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Maps each command to its {@link CommandHandler}. Loading this class fails unless every command has exactly one. */
public final class CommandHandlers {
    private static final Map<Command.BodyCase, CommandHandler> HANDLERS = indexByCommand(List.of(
            new KeyCommands(),
            new ClientCommands(),
            new SessionCommands(),
            new ElectionCommands(),
            new ShardCommands(),
            new ProcessCommands(),
            new SettingsCommands(),
            new LockWaitCommands(),
            new LifecycleCommands(),
            new UnknownCommands()));

    private CommandHandlers() {}

    public static CommandHandler getHandler(Command command) {
        return Objects.requireNonNull(HANDLERS.get(command.getBodyCase()));
    }

    private static Map<Command.BodyCase, CommandHandler> indexByCommand(List<CommandHandler> handlers) {
        Map<Command.BodyCase, CommandHandler> index = new EnumMap<>(Command.BodyCase.class);
        for (Command.BodyCase body : Command.BodyCase.values()) {
            List<CommandHandler> matches = handlers.stream()
                    .filter(handler -> handler.getCommands().contains(body))
                    .toList();
            if (matches.size() != 1) {
                throw new IllegalStateException(
                        "command=" + body + " has " + matches.size() + " handlers instead of 1");
            }
            index.put(body, matches.getFirst());
        }
        return index;
    }
}
