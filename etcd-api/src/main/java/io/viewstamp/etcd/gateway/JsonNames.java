package io.viewstamp.etcd.gateway;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The names of etcd's schema. etcd.proto gives a field a {@code json_name} where its own name differs from etcd's. */
final class JsonNames {
    private static final Map<Descriptor, Map<String, FieldDescriptor>> FIELDS_BY_TYPE = new ConcurrentHashMap<>();

    private JsonNames() {}

    static String getName(FieldDescriptor field) {
        return field.toProto().hasJsonName() ? field.getJsonName() : field.getName();
    }

    /** As etcd does, accepts both {@code range_end} and {@code rangeEnd}. */
    static @Nullable FieldDescriptor findField(Descriptor type, String name) {
        return FIELDS_BY_TYPE
                .computeIfAbsent(
                        type,
                        _ -> type.getFields().stream()
                                .collect(toMap(field -> normalizeName(getName(field)), field -> field)))
                .get(normalizeName(name));
    }

    static @Nullable EnumValueDescriptor findValue(EnumDescriptor type, String name) {
        return type.getValues().stream()
                .filter(value -> normalizeName(value.getName()).equals(normalizeName(name)))
                .findFirst()
                .orElse(null);
    }

    private static String normalizeName(String name) {
        return name.replace("_", "").toLowerCase(Locale.ROOT);
    }
}
