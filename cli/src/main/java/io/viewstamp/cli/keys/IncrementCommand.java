package io.viewstamp.cli.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.TransactionResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "increment",
        header = "Add to a decimal value and print the sum.",
        description = "An absent key counts as 0.")
public final class IncrementCommand extends WriteCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "DELTA", description = "A 64-bit integer. Default: 1.")
    long delta = 1;

    @Override
    int write(Namespace namespace, ByteString decodedKey) {
        TransactionResult transaction = namespace.commit(Transaction.of(Operation.increment(decodedKey, delta)));
        long value = transaction.getIncrementedValue(0);
        printResult(
                value, result -> result.put("revision", transaction.revision()).put("value", value));
        return ExitCode.SUCCESS;
    }
}
