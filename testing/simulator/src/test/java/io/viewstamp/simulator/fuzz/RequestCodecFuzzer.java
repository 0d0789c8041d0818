package io.viewstamp.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.codec.ClientRequest;
import java.io.IOException;

/** The node's request decoder accepts the frames that protobuf accepts, with the same meaning. */
public final class RequestCodecFuzzer {
    private RequestCodecFuzzer() {}

    public static void fuzzerTestOneInput(byte[] data) throws IOException {
        compareDecoders(data);
        FuzzInput input = new FuzzInput(data);
        Request.Builder request = Request.newBuilder().setId(1).setGroupId(2).setTimeoutMillis(300);
        ByteString key = ByteString.copyFromUtf8("k");
        PutRequest put = PutRequest.newBuilder()
                .setKey(key)
                .setValue(key)
                .setSessionId(1)
                .build();
        Command.Builder command =
                request.getWriteBuilder().setClientId(1).setRequestNumber(200).getCommandBuilder();
        command.getFenceBuilder().setElection("e").setToken(-1);
        switch (input.readIndex(3)) {
            case 0 -> request.getRangeBuilder().setKey(key);
            case 1 -> command.setPut(put);
            default -> {
                command.getTxnBuilder().addComparesBuilder().setKey(key).setModRevision(0);
                command.getTxnBuilder().addSuccessBuilder().setPut(put);
                command.getTxnBuilder().addFailureBuilder().getRangeBuilder().setKey(key);
            }
        }
        byte[] frame = request.build().toByteArray();
        for (int count = 0; count < 4; count++) {
            frame[input.readIndex(frame.length)] = (byte) input.readIndex(256);
            compareDecoders(frame);
        }
    }

    private static void compareDecoders(byte[] frame) throws IOException {
        Request expected;
        try {
            expected = DiscardUnknownFieldsParser.wrap(Request.parser()).parseFrom(frame);
        } catch (InvalidProtocolBufferException _) {
            assertThatThrownBy(() -> ClientRequest.decode(frame, 0, frame.length))
                    .isInstanceOf(InvalidProtocolBufferException.class);
            return;
        }
        assertThat(ClientRequest.decode(frame, 0, frame.length).toMessage()).isEqualTo(expected);
    }
}
