package io.viewstamp.statemachine.sessions;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The named objects of each session, such as its elections. Most sessions have none, and take no heap here. The sessions
 * are never iterated, so their identity hash codes influence no result.
 */
public final class SessionIndex<T> {
    private final Object2ObjectOpenHashMap<Session, NavigableMap<String, T>> valuesBySession =
            new Object2ObjectOpenHashMap<>(0);

    /** Returns the values of {@code session} by name. Only this class may modify the map. */
    public NavigableMap<String, T> getValues(Session session) {
        return valuesBySession.getOrDefault(session, Collections.emptyNavigableMap());
    }

    public void addValue(Session session, String name, T value) {
        valuesBySession.computeIfAbsent(session, _ -> new TreeMap<>()).put(name, value);
    }

    public void removeValue(Session session, String name) {
        NavigableMap<String, T> values = valuesBySession.get(session);
        if (values != null && values.remove(name) != null && values.isEmpty()) {
            valuesBySession.remove(session);
        }
    }
}
