package io.viewstamp.server.admission;

import java.util.ArrayDeque;

/** Deficit round robin. An entry keeps the rest of an interrupted turn, and pays for an excess with its next turns. */
final class RoundRobin<T> {
    private static final class Turn<T> {
        final T entry;
        long remainingWeight;

        Turn(T entry, long remainingWeight) {
            this.entry = entry;
            this.remainingWeight = remainingWeight;
        }
    }

    private final ArrayDeque<Turn<T>> turns = new ArrayDeque<>(0);
    private final int turnWeight;

    RoundRobin(int turnWeight) {
        this.turnWeight = turnWeight;
    }

    boolean isEmpty() {
        return turns.isEmpty();
    }

    int getSize() {
        return turns.size();
    }

    void add(T entry) {
        turns.add(new Turn<>(entry, turnWeight));
    }

    /** Interrupts the current turn. */
    void addFirst(T entry) {
        turns.addFirst(new Turn<>(entry, turnWeight));
    }

    /** Returns the entry whose turn it is. The other methods with "current" in their names refer to that entry. */
    T selectCurrent() {
        while (turns.getFirst().remainingWeight <= 0) {
            Turn<T> finished = turns.remove();
            finished.remainingWeight += turnWeight;
            turns.add(finished);
        }
        return turns.getFirst().entry;
    }

    void chargeCurrent(int weight) {
        turns.getFirst().remainingWeight -= weight;
    }

    void removeCurrent() {
        turns.remove();
    }
}
