package io.viewstamp.client.internal;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * One handle per name, for as long as anything can reach it: the application, or a view, call, stream or session, or
 * the core, through its channel. Thread-safe.
 */
final class NamespaceHandles {
    private static final class HandleReference extends WeakReference<DefaultNamespace> {
        final String name;

        HandleReference(DefaultNamespace handle, ReferenceQueue<DefaultNamespace> queue) {
            super(handle, queue);
            this.name = handle.getName();
        }
    }

    /** Sorted, so that closing is deterministic. */
    private final Map<String, HandleReference> references = new TreeMap<>();

    private final ReferenceQueue<DefaultNamespace> clearedReferences = new ReferenceQueue<>();

    synchronized DefaultNamespace getOrCreate(String name, Function<String, DefaultNamespace> factory) {
        HandleReference reference = references.get(name);
        DefaultNamespace handle = reference == null ? null : reference.get();
        if (handle == null) {
            for (Reference<?> cleared = clearedReferences.poll(); cleared != null; cleared = clearedReferences.poll()) {
                references.remove(((HandleReference) cleared).name, cleared);
            }
            handle = factory.apply(name);
            handle.getRaw().getChannel().setOwner(handle);
            references.put(name, new HandleReference(handle, clearedReferences));
        }
        return handle;
    }

    synchronized List<DefaultNamespace> listHandles() {
        return references.values().stream()
                .map(Reference::get)
                .filter(Objects::nonNull)
                .toList();
    }
}
