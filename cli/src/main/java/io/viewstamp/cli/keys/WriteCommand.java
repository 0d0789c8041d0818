package io.viewstamp.cli.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Namespace;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that changes one key or prefix, optionally under a fencing token. */
abstract class WriteCommand extends KeyCommand {
    @Parameters(index = "0", paramLabel = "KEY")
    String key = "";

    @Option(
            names = "--fence",
            order = 70,
            paramLabel = "ELECTION:TOKEN",
            description = "Fail with exit code 1 unless TOKEN is the election's current grant.")
    @Nullable
    FencingToken fence;

    abstract int write(Namespace namespace, ByteString decodedKey);

    @Override
    protected final int run(Namespace namespace) {
        return write(fence == null ? namespace : namespace.withFence(fence), decodeArgument("KEY", key));
    }

    final int printRevision(long revision) {
        printResult(revision, result -> result.put("revision", revision));
        return ExitCode.SUCCESS;
    }
}
