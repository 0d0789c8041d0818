package io.viewstamp.statemachine.sessions;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * The sessions in the order of opening. An array lets the processor overlap the cache misses of an iteration, which a
 * linked hash table does not. Ended sessions are removed in batches.
 */
final class OrderedSessions extends AbstractCollection<Session> {
    private final ArrayList<Session> sessions = new ArrayList<>();
    private int endedCount;

    void addLast(Session session) {
        sessions.add(session);
    }

    void markEnded(Session session) {
        session.hasEnded = true;
        if (++endedCount > sessions.size() / 8) {
            sessions.removeIf(element -> element.hasEnded);
            endedCount = 0;
        }
    }

    @Override
    public int size() {
        return sessions.size() - endedCount;
    }

    @Override
    public Iterator<Session> iterator() {
        return new Iterator<>() {
            private int index;

            @Override
            public boolean hasNext() {
                while (index < sessions.size() && sessions.get(index).hasEnded) {
                    index++;
                }
                return index < sessions.size();
            }

            @Override
            public Session next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return sessions.get(index++);
            }
        };
    }
}
