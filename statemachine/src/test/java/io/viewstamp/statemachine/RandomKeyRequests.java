package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Write;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded gets, puts and compare-and-sets over a few keys, and requests that differ from them in one field. */
public final class RandomKeyRequests {
    public final SplittableRandom random;

    public RandomKeyRequests(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns 0 often, and otherwise a number of any encoded length. */
    public long createNumber() {
        return random.nextInt(4) == 0 ? 0 : random.nextLong() >>> random.nextInt(Long.SIZE);
    }

    ByteString createKey() {
        return Requests.toBytes("k".repeat(1 + 60 * random.nextInt(4)));
    }

    public PutRequest.Builder createPut(long sessionId) {
        byte[] value = new byte[random.nextBoolean() ? 8 * random.nextInt(2) : random.nextInt(1 << random.nextInt(12))];
        random.nextBytes(value);
        return PutRequest.newBuilder()
                .setKey(createKey())
                .setValue(ByteString.copyFrom(value))
                .setSessionId(sessionId);
    }

    public static Command.Builder createCommand(PutRequest.Builder put, boolean isConditional, long expectedRevision) {
        Command.Builder command = Command.newBuilder();
        if (!isConditional) {
            return command.setPut(put);
        }
        command.getTxnBuilder().addComparesBuilder().setKey(put.getKey()).setModRevision(expectedRevision);
        command.getTxnBuilder().addSuccessBuilder().setPut(put);
        command.getTxnBuilder().addFailureBuilder().getRangeBuilder().setKey(put.getKey());
        return command;
    }

    public Request createRequest() {
        Request.Builder request = Request.newBuilder()
                .setId(createNumber())
                .setGroupId(createNumber())
                .setTimeoutMillis((int) createNumber());
        if (random.nextInt(4) == 0) {
            return request.setRange(RangeRequest.newBuilder().setKey(createKey()))
                    .build();
        }
        Command.Builder command = createCommand(createPut(createNumber()), random.nextBoolean(), createNumber());
        if (random.nextBoolean()) {
            command.setFence(Requests.toFence("é".repeat(random.nextInt(3)), createNumber()));
        }
        return request.setWrite(Write.newBuilder()
                        .setClientId(createNumber())
                        .setRequestNumber(createNumber())
                        .setLowestPendingNumber(createNumber())
                        .setCommand(command))
                .build();
    }

    /** Sets, adds or clears one field at any depth. It follows the descriptors, so it also covers future fields. */
    public Message changeField(Message message) {
        List<FieldDescriptor> children = message.getAllFields().keySet().stream()
                .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
                .toList();
        Message.Builder builder = message.toBuilder();
        if (!children.isEmpty() && random.nextInt(5) > 0) {
            FieldDescriptor child = children.get(random.nextInt(children.size()));
            return (child.isRepeated()
                            ? builder.setRepeatedField(
                                    child, 0, changeField((Message) message.getRepeatedField(child, 0)))
                            : builder.setField(child, changeField((Message) message.getField(child))))
                    .build();
        }
        List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
        FieldDescriptor field = fields.get(random.nextInt(fields.size()));
        if (random.nextInt(4) == 0) {
            return builder.clearField(field).build();
        }
        Object value = switch (field.getJavaType()) {
            case INT -> (int) createNumber();
            case LONG -> createNumber();
            case BOOLEAN -> true;
            case STRING -> "other";
            case BYTE_STRING -> createKey();
            case ENUM -> field.getEnumType().getValues().getLast();
            case MESSAGE -> builder.newBuilderForField(field).build();
            case FLOAT, DOUBLE -> field.getDefaultValue();
        };
        return (field.isRepeated() ? builder.addRepeatedField(field, value) : builder.setField(field, value)).build();
    }
}
