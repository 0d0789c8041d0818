package io.viewstamp.etcd.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.viewstamp.etcd.call.ChunkMarshaller;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.cluster.ClusterCalls;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The JSON objects with which etcd 3.5 answers. */
final class JsonResponses {
    /** The fields of one JSON object, or a part of them. */
    interface Body {
        void writeFields(JsonGenerator json) throws IOException;
    }

    private JsonResponses() {}

    /** Returns a part for each chunk of {@code response}, which continue its one repeated field, and else a single part. */
    static List<Body> formatResponse(Message response, boolean isStream) {
        List<ByteString> chunks = ChunkMarshaller.getChunks(response);
        List<FieldDescriptor> fields = response.getDescriptorForType().getFields();
        int splitIndex = chunks.isEmpty()
                ? fields.size()
                : (int) fields.stream().takeWhile(field -> !field.isRepeated()).count();
        Body prefix = json -> {
            if (isStream) {
                json.writeObjectFieldStart("result");
            }
            writeFields(response, fields.subList(0, splitIndex), json);
        };
        Body suffix = isStream ? JsonGenerator::writeEndObject : _ -> {};
        if (chunks.isEmpty()) {
            return List.of(json -> {
                prefix.writeFields(json);
                suffix.writeFields(json);
            });
        }
        FieldDescriptor array = fields.get(splitIndex);
        List<Body> parts = new ArrayList<>();
        parts.add(json -> {
            prefix.writeFields(json);
            json.writeArrayFieldStart(JsonNames.getName(array));
            writeElements(response, array, json);
        });
        for (ByteString chunk : chunks) {
            parts.add(json -> writeElements(response.getParserForType().parseFrom(chunk), array, json));
        }
        parts.add(json -> {
            json.writeEndArray();
            writeFields(response, fields.subList(splitIndex + 1, fields.size()), json);
            suffix.writeFields(json);
        });
        return parts;
    }

    static Body formatError(Status status) {
        return json -> {
            json.writeStringField("error", getDescription(status));
            json.writeNumberField("code", status.getCode().value());
            json.writeStringField("message", getDescription(status));
        };
    }

    static Body formatStreamError(Status status) {
        return json -> {
            json.writeObjectFieldStart("error");
            json.writeNumberField("grpc_code", status.getCode().value());
            json.writeNumberField("http_code", toHttpStatus(status).code());
            json.writeStringField("message", getDescription(status));
            json.writeStringField("http_status", toHttpStatus(status).reasonPhrase());
            json.writeEndObject();
        };
    }

    /** Adds what gRPC has in the trailer {@link EtcdErrors#CAUSE_TRAILER}. */
    static Body addCause(Body error, Metadata trailers) {
        return json -> {
            error.writeFields(json);
            byte[] cause = trailers.get(EtcdErrors.CAUSE_TRAILER);
            if (cause != null) {
                json.writeStringField("viewstamp_cause", new String(cause, StandardCharsets.UTF_8));
            }
        };
    }

    static Body formatVersion() {
        return json -> {
            json.writeStringField("etcdserver", ClusterCalls.ETCD_VERSION);
            json.writeStringField("etcdcluster", ClusterCalls.ETCD_CLUSTER_VERSION);
        };
    }

    static Body formatHealth(Status status) {
        return json -> {
            json.writeStringField("health", Boolean.toString(status.isOk()));
            json.writeStringField("reason", status.isOk() ? "" : getDescription(status));
        };
    }

    static HttpResponseStatus toHttpStatus(Status status) {
        return switch (status.getCode()) {
            case OK -> HttpResponseStatus.OK;
            case CANCELLED -> HttpResponseStatus.REQUEST_TIMEOUT;
            case INVALID_ARGUMENT, FAILED_PRECONDITION, OUT_OF_RANGE -> HttpResponseStatus.BAD_REQUEST;
            case DEADLINE_EXCEEDED -> HttpResponseStatus.GATEWAY_TIMEOUT;
            case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case ALREADY_EXISTS, ABORTED -> HttpResponseStatus.CONFLICT;
            case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
            case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case RESOURCE_EXHAUSTED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case UNIMPLEMENTED -> HttpResponseStatus.NOT_IMPLEMENTED;
            case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case UNKNOWN, INTERNAL, DATA_LOSS -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
        };
    }

    private static String getDescription(Status status) {
        return Objects.requireNonNullElse(
                status.getDescription(), status.getCode().name());
    }

    /** Omits the fields that have their default value. */
    private static void writeFields(Message message, List<FieldDescriptor> fields, JsonGenerator json)
            throws IOException {
        for (FieldDescriptor field : fields) {
            if (field.isRepeated()) {
                writeArray(message, field, json);
            } else if (message.hasField(field)) {
                json.writeFieldName(JsonNames.getName(field));
                Object value = message.getField(field);
                writeValue(
                        field.getType() == FieldDescriptor.Type.UINT64 ? Long.toUnsignedString((Long) value) : value,
                        json);
            }
        }
    }

    private static void writeArray(Message message, FieldDescriptor field, JsonGenerator json) throws IOException {
        if (message.getRepeatedFieldCount(field) > 0) {
            json.writeArrayFieldStart(JsonNames.getName(field));
            writeElements(message, field, json);
            json.writeEndArray();
        }
    }

    private static void writeElements(Message message, FieldDescriptor field, JsonGenerator json) throws IOException {
        for (Object element : (List<?>) message.getField(field)) {
            writeValue(element, json);
        }
    }

    private static void writeValue(Object value, JsonGenerator json) throws IOException {
        switch (value) {
            case Message message -> {
                json.writeStartObject();
                writeFields(message, message.getDescriptorForType().getFields(), json);
                json.writeEndObject();
            }
            case ByteString bytes -> json.writeBinary(bytes.newInput(), bytes.size());
            case Boolean flag -> json.writeBoolean(flag);
            case EnumValueDescriptor constant -> json.writeString(constant.getName());
            // Protobuf's JSON mapping writes 64-bit integers as strings.
            default -> json.writeString(value.toString());
        }
    }
}
