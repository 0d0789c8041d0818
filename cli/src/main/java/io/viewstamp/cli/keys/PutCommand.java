package io.viewstamp.cli.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Namespace;
import picocli.CommandLine.Command;

@Command(name = "put", header = "Store a value and print the revision.")
public final class PutCommand extends ValueCommand {
    @Override
    int write(Namespace namespace, ByteString decodedKey) {
        return printRevision(namespace.put(decodedKey, readValue()));
    }
}
