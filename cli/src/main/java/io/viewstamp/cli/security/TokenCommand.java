package io.viewstamp.cli.security;

import io.viewstamp.cli.command.BaseCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.security.AccessPolicy;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "access-token",
        header = "Create a token that identifies a client.",
        description = "Writes a random token to FILE, and prints the line for the client's table in the access file.")
public final class TokenCommand extends BaseCommand {
    private static final int RANDOM_BYTE_COUNT = 32;

    @Parameters(paramLabel = "FILE", description = "Must not exist.")
    @Nullable
    Path file;

    @Override
    protected int run() {
        Path tokenFile = Objects.requireNonNull(file);
        byte[] randomBytes = new byte[RANDOM_BYTE_COUNT];
        new SecureRandom().nextBytes(randomBytes);
        String token = "viewstamp_" + Base64.getUrlEncoder().withoutPadding().encodeToString(randomBytes);
        try {
            NewFiles.writePrivateFile(tokenFile, token + "\n");
        } catch (FileAlreadyExistsException e) {
            throw new CommandException(ExitCode.NEGATIVE, tokenFile + " already exists");
        } catch (IOException e) {
            throw CommandException.ofFile("write", tokenFile, e);
        }
        getTerminal().printLine("tokens = [{ sha256 = \"" + AccessPolicy.hashToken(token) + "\" }]");
        return ExitCode.SUCCESS;
    }
}
