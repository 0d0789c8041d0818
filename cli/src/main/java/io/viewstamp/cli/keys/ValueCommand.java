package io.viewstamp.cli.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A write whose value comes from an argument, a file or standard input. */
abstract class ValueCommand extends WriteCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "VALUE")
    @Nullable
    String value;

    @Option(
            names = "--value-file",
            order = 60,
            paramLabel = "FILE",
            description = "Take the value's exact bytes from FILE, or from standard input if FILE is -.")
    @Nullable
    Path valueFile;

    final ByteString readValue() {
        if (value != null && valueFile == null) {
            return decodeArgument("VALUE", value);
        }
        if (value != null || valueFile == null) {
            throw CommandException.ofUsage("give either VALUE or --value-file (- for standard input)");
        }
        try (InputStream input =
                valueFile.toString().equals("-") ? getTerminal().input() : Files.newInputStream(valueFile)) {
            byte[] bytes = input.readNBytes(Limits.MAX_VALUE_BYTES + 1);
            if (bytes.length > Limits.MAX_VALUE_BYTES) {
                throw CommandException.ofUsage("--value-file " + valueFile + " exceeds the value limit of "
                        + Limits.MAX_VALUE_BYTES + " bytes");
            }
            return ByteString.copyFrom(bytes);
        } catch (IOException e) {
            throw CommandException.ofFile("read", valueFile, e);
        }
    }
}
