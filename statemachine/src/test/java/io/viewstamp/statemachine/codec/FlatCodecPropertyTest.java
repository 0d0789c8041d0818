package io.viewstamp.statemachine.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.RandomKeyRequests;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.commands.LogExecutor;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.Settings;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.snapshot.NamespaceSnapshot;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the flat requests and responses with protobuf's parser and encoder, and with the general execution. */
class FlatCodecPropertyTest {
    private static final int REQUEST_COUNT = 20_000;

    private final RandomKeyRequests requests = new RandomKeyRequests(1);
    private final SplittableRandom random = requests.random;

    private ClientRequest decodeAtOffset(byte[] frame) throws InvalidProtocolBufferException {
        byte[] buffer = new byte[frame.length + 8];
        random.nextBytes(buffer);
        System.arraycopy(frame, 0, buffer, 3, frame.length);
        ClientRequest request = ClientRequest.decode(buffer, 3, frame.length);
        random.nextBytes(buffer);
        return request;
    }

    private static byte[] encodeResponse(ClientResponse response) {
        byte[] frame = new byte[response.getSerializedSize()];
        response.writeTo(frame);
        return frame;
    }

    @Test
    void frequentRequestsAreFlatInAnyFieldOrder() throws InvalidProtocolBufferException {
        for (int count = 0; count < REQUEST_COUNT; count++) {
            Request request = requests.createRequest();
            ByteString idLast = request.toBuilder()
                    .clearId()
                    .build()
                    .toByteString()
                    .concat(Request.newBuilder().setId(request.getId()).build().toByteString());
            ClientRequest decoded = decodeAtOffset(random.nextBoolean() ? request.toByteArray() : idLast.toByteArray());

            assertThat(decoded).isNotInstanceOf(ClientRequest.General.class);
            assertThat(decoded.toMessage()).isEqualTo(request);
        }
    }

    @Test
    void similarRequestsKeepEveryField() throws InvalidProtocolBufferException {
        for (int count = 0; count < REQUEST_COUNT; count++) {
            Request request = (Request) requests.changeField(requests.createRequest());

            assertThat(rebuildMessage(decodeAtOffset(request.toByteArray()))).isEqualTo(request);
        }
    }

    @Test
    void damagedFramesDecodeOrFailAsInProtobuf() throws InvalidProtocolBufferException {
        for (int count = 0; count < REQUEST_COUNT; count++) {
            byte[] valid = requests.createRequest().toByteArray();
            byte[] frame =
                    Arrays.copyOf(valid, random.nextInt(4) == 0 ? 1 + random.nextInt(valid.length + 1) : valid.length);
            int distance = random.nextInt(Math.min(frame.length, 48));
            frame[random.nextBoolean() ? distance : frame.length - 1 - distance] ^=
                    (byte) (1 << random.nextInt(Byte.SIZE));
            Request expected;
            try {
                expected = DiscardUnknownFieldsParser.wrap(Request.parser()).parseFrom(frame);
            } catch (InvalidProtocolBufferException _) {
                assertThatThrownBy(() -> decodeAtOffset(frame)).isInstanceOf(InvalidProtocolBufferException.class);
                continue;
            }
            assertThat(rebuildMessage(decodeAtOffset(frame))).isEqualTo(expected);
        }
    }

    /** Uses only the fields that the execution reads. */
    private static Request rebuildMessage(ClientRequest request) {
        if (!(request instanceof ClientRequest.Put flat)) {
            return request.toMessage();
        }
        KeyWrite write = flat.write();
        PutRequest.Builder put = PutRequest.newBuilder()
                .setKey(ByteString.copyFrom(write.key()))
                .setValue(write.value())
                .setSessionId(write.sessionId());
        Command.Builder command = RandomKeyRequests.createCommand(put, write.isConditional(), write.expectedRevision());
        if (write.fence() != null) {
            command.setFence(write.fence());
        }
        return Requests.writeNumbered(write.clientId(), write.requestNumber(), write.lowestPendingNumber(), command)
                .setId(request.id())
                .setGroupId(request.groupId())
                .setTimeoutMillis(request.timeoutMillis())
                .setReleaseBarrier(request.releaseBarrier())
                .setConfirmedRevision(request.confirmedRevision())
                .build();
    }

    @Test
    void getResponseHasTheBytesOfProtobuf() {
        GetBatch batch = new GetBatch();
        ClientRequest.Get get = new ClientRequest.Get(1, 1, 0, new byte[1]);
        for (int count = 0; count < REQUEST_COUNT; count++) {
            PutRequest.Builder put = requests.createPut(0);
            byte[] record = random.nextInt(8) == 0
                    ? null
                    : Records.encode(
                            put.getKey().toByteArray(),
                            put.getValue(),
                            requests.createNumber(),
                            requests.createNumber(),
                            requests.createNumber(),
                            requests.createNumber());
            Response.Builder expected = Response.newBuilder()
                    .setId(requests.createNumber())
                    .setServerDelayMillis(random.nextInt(300))
                    .setQueueDelayMillis(random.nextInt(3));
            expected.getRangeBuilder().setRevision(requests.createNumber());
            if (record != null) {
                expected.getRangeBuilder().addKeyValues(Records.toKeyValue(record, true));
            }
            batch.reset(1, 1);
            for (int index = random.nextInt(3); index > 0; index--) {
                batch.setRecord(batch.addGet(get), new byte[random.nextInt(2000)], 1);
            }
            int index = batch.addGet(get);
            batch.setRecord(index, record, expected.getRange().getRevision());
            GetBatch.Result result = batch.createResult();
            result.addDelays(expected.getServerDelayMillis(), expected.getQueueDelayMillis());
            ClientResponse response = result.createResponse(index, expected.getId());
            if (random.nextBoolean()) {
                response = response.retain();
                batch.reset(2, 1);
                batch.setRecord(batch.addGet(get), new byte[1000], 1);
            }

            assertThat(encodeResponse(response)).isEqualTo(expected.build().toByteArray());
        }
    }

    /** A replica of the first release executes every entry in the general way, so any difference is a divergence. */
    @Test
    void keyWriteHasTheResponseAndStateOfTheGeneralExecution() {
        Set<FailureCode> failureCodes = new HashSet<>();
        for (int run = 0; run < 200; run++) {
            NamespaceState flat = createState();
            NamespaceState general = createState();
            long[] lastNumbers = new long[3];
            for (long opNumber = 10; opNumber < 110; opNumber++) {
                LogEntry entry = LogEntry.newBuilder()
                        .setWrite(createWrite(general, lastNumbers))
                        .build();
                KeyWrite write = KeyWrite.tryDecode(LogEntries.encode(entry));

                Response expected = new LogExecutor(general).apply(opNumber, entry, new WorkBudget(Integer.MAX_VALUE));
                Response result = new LogExecutor(flat).applyKeyWrite(write);

                assertThat(
                                result == null
                                        ? encodeResponse(
                                                new KeyWriteResponse(0, flat.keys.getRevision(), write.isConditional()))
                                        : result.toByteArray())
                        .isEqualTo(expected.toByteArray());
                assertThat(flat.effects.keyChangeCount).isEqualTo(general.effects.keyChangeCount);
                assertThat(flat.clients.getResultBytes()).isEqualTo(general.clients.getResultBytes());
                failureCodes.add(expected.getFailure().getCode());
            }
            assertThat(TestGroup.serializeSnapshot(new NamespaceSnapshot(flat)))
                    .isEqualTo(TestGroup.serializeSnapshot(new NamespaceSnapshot(general)));
        }
        assertThat(failureCodes)
                .contains(
                        FailureCode.FENCED,
                        FailureCode.QUOTA_EXCEEDED,
                        FailureCode.SESSION_NOT_FOUND,
                        FailureCode.OUT_OF_ORDER,
                        FailureCode.CLIENT_EVICTED);
    }

    private Write createWrite(NamespaceState state, long[] lastNumbers) {
        PutRequest.Builder put = requests.createPut(random.nextInt(5) / 2);
        byte[] record = state.keys.tree.get(put.getKey().toByteArray());
        long revision = record == null || random.nextInt(4) == 0 ? random.nextInt(2) : Records.getModRevision(record);
        Command.Builder command = RandomKeyRequests.createCommand(put, random.nextBoolean(), revision);
        if (random.nextInt(4) == 0) {
            command.setFence(Requests.toFence(
                    "leader", state.elections.getLeaderInfo("leader", 0).getToken() + random.nextInt(2)));
        }
        int clientId = random.nextInt(lastNumbers.length);
        long number = random.nextInt(4) == 0
                ? Math.max(1, lastNumbers[clientId] + 2 - random.nextInt(8))
                : ++lastNumbers[clientId];
        return Requests.writeNumbered(clientId, number, Math.max(0, number - 4 - random.nextInt(30)), command)
                .getWrite();
    }

    /** Returns a state with the clients 1 and 2, and session 1, which leads an election. */
    private static NamespaceState createState() {
        NamespaceState state = new NamespaceState();
        LogExecutor executor = new LogExecutor(state);
        Settings settings = Settings.newBuilder()
                .setMaxClientCount(2)
                .setMaxCachedResultBytes(3000)
                .setMaxResponseBytes(100)
                .build();
        long opNumber = 0;
        for (Command.Builder command : List.of(
                Requests.activate(1, 0, 2000),
                Requests.registerClient(),
                Requests.registerClient(),
                Command.newBuilder()
                        .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(5000)),
                Requests.campaign("leader", 1))) {
            LogEntry entry = LogEntry.newBuilder()
                    .setWrite(Write.newBuilder().setCommand(command))
                    .setSettings(settings)
                    .build();
            assertThat(executor.apply(opNumber++, entry, new WorkBudget(Integer.MAX_VALUE))
                            .hasWrite())
                    .isTrue();
        }
        return state;
    }
}
