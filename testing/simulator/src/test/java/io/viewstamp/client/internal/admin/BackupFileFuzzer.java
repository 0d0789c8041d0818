package io.viewstamp.client.internal.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.simulator.fuzz.FuzzInput;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Builds backup files with valid checksums around arbitrary fields. Each is read, or refused as INVALID_ARGUMENT. */
public final class BackupFileFuzzer {
    private BackupFileFuzzer() {}

    public static void fuzzerTestOneInput(byte[] data) throws IOException {
        Path file = Files.createTempFile("viewstamp-fuzz", ".backup");
        try {
            Files.write(file, createContent(new FuzzInput(data)));
            BackupFile.readBlocks(
                    file,
                    (block, progress) ->
                            assertThat(progress.keyCount()).isGreaterThanOrEqualTo(block.getKeyValuesCount()));
        } catch (ViewstampException rejection) {
            assertThat(rejection.getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        } finally {
            Files.delete(file);
        }
    }

    private static byte[] createContent(FuzzInput input) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CRC32C checksum = new CRC32C();
        DataOutputStream unchecked = new DataOutputStream(bytes);
        DataOutputStream output = new DataOutputStream(new CheckedOutputStream(bytes, checksum));
        output.write(input.readIndex(32) == 1 ? input.readRawBytes() : "VSBACKUP".getBytes(US_ASCII));
        output.writeInt(input.readIndex(32) == 1 ? (int) input.readNumber() : 1);
        output.writeLong(input.readNumber());
        unchecked.writeInt((int) checksum.getValue());
        while (input.hasRemaining()) {
            byte[] block = input.readIndex(4) == 1
                    ? input.readRawBytes()
                    : input.readMessage(ImportRequest.newBuilder()).build().toByteArray();
            output.writeInt(input.readIndex(32) == 1 ? (int) input.readNumber() : block.length);
            output.write(block);
            unchecked.writeInt((int) checksum.getValue());
        }
        return bytes.toByteArray();
    }
}
