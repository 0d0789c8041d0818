package io.viewstamp.management.gossip;

import io.viewstamp.management.Member;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Selects the nodes that this one gossips with: its predecessor and successor on each of three hash rings. The union of
 * the rings is an expander of degree six, so its diameter is logarithmic, and a node keeps the same few connections.
 */
final class Overlay {
    private static final int RING_COUNT = 3;
    private static final int MAX_SUSPECTS_PER_DIRECTION = 2;

    private final MessageDigest digest = EntryRules.createDigest();
    private final long[] ownPositions;

    /** For each ring, the other nodes by their distance from this node. */
    private final List<NavigableMap<Long, String>> rings = new ArrayList<>();

    Overlay(String ownName) {
        ownPositions = computePositions(ownName);
        for (int index = 0; index < RING_COUNT; index++) {
            rings.add(new TreeMap<>(Long::compareUnsigned));
        }
    }

    void addNode(String name) {
        long[] positions = computePositions(name);
        for (int index = 0; index < RING_COUNT; index++) {
            rings.get(index).put(positions[index] - ownPositions[index], name);
        }
    }

    /** Returns the nearest alive node in each direction, and suspects before it, which must learn that they are. */
    List<String> selectNeighbors(Function<String, Member.State> states) {
        Set<String> neighbors = new LinkedHashSet<>();
        for (NavigableMap<Long, String> ring : rings) {
            addNearestNodes(ring.values(), states, neighbors);
            addNearestNodes(ring.descendingMap().values(), states, neighbors);
        }
        return List.copyOf(neighbors);
    }

    private static void addNearestNodes(
            Iterable<String> nodes, Function<String, Member.State> states, Set<String> neighbors) {
        int suspectCount = 0;
        for (String node : nodes) {
            Member.State state = states.apply(node);
            if (state == Member.State.ALIVE) {
                neighbors.add(node);
                return;
            }
            if (state == Member.State.SUSPECT && suspectCount++ < MAX_SUSPECTS_PER_DIRECTION) {
                neighbors.add(node);
            }
        }
    }

    private long[] computePositions(String name) {
        long[] positions = new long[RING_COUNT];
        ByteBuffer.wrap(digest.digest(name.getBytes(StandardCharsets.UTF_8)))
                .asLongBuffer()
                .get(positions);
        return positions;
    }
}
