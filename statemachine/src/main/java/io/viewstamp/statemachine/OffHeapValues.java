package io.viewstamp.statemachine;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The current values of one tree, in slabs outside the heap. The tree holds stubs: records whose value is an address
 * and a length. Slots are reused by size class, and slabs are freed only with the whole tree.
 */
final class OffHeapValues {
    /** Off by default; journal/capacity.md has the comparison. */
    static final boolean ENABLED = Boolean.getBoolean("viewstamp.offHeapValues");

    private static final int SLAB_BYTES = 64 * 1024;
    private static final int REFERENCE_BYTES = Long.BYTES + Integer.BYTES;

    private final Int2ObjectMap<LongArrayList> freeAddressesBySize = new Int2ObjectOpenHashMap<>();
    private final List<byte[]> stubsInSnapshots = new ArrayList<>();
    private volatile ByteBuffer[] slabs = {ByteBuffer.allocateDirect(0)};
    private int slabOffset;
    private int openSnapshotCount;

    /** Returns the stub of {@code record}, which is {@code previousStub} itself unless a snapshot may read that. */
    byte[] storeRecord(byte[] record, byte @Nullable [] previousStub) {
        int keyEnd = Records.getKeyEnd(record);
        int length = record.length - keyEnd;
        if (previousStub != null) {
            freeStub(previousStub);
        }
        byte[] stub = previousStub == null || openSnapshotCount > 0 ? new byte[keyEnd + REFERENCE_BYTES] : previousStub;
        long address = allocateSlot(getSlotBytes(length));
        slabs[(int) (address >> Integer.SIZE)].put((int) address, record, keyEnd, length);
        ByteBuffer.wrap(stub).put(record, 0, keyEnd).putLong(address).putInt(length);
        return stub;
    }

    byte[] loadRecord(byte[] stub) {
        int keyEnd = stub.length - REFERENCE_BYTES;
        long address = getAddress(stub);
        byte[] record = Arrays.copyOf(stub, keyEnd + getLength(stub));
        slabs[(int) (address >> Integer.SIZE)].get((int) address, record, keyEnd, record.length - keyEnd);
        return record;
    }

    void freeStub(byte[] stub) {
        if (openSnapshotCount > 0) {
            stubsInSnapshots.add(stub);
        } else {
            getFreeAddresses(getSlotBytes(getLength(stub))).add(getAddress(stub));
        }
    }

    void openSnapshot() {
        openSnapshotCount++;
    }

    void releaseSnapshot() {
        if (--openSnapshotCount == 0) {
            stubsInSnapshots.forEach(this::freeStub);
            stubsInSnapshots.clear();
        }
    }

    private static long getAddress(byte[] stub) {
        return ByteBuffer.wrap(stub).getLong(stub.length - REFERENCE_BYTES);
    }

    private static int getLength(byte[] stub) {
        return ByteBuffer.wrap(stub).getInt(stub.length - Integer.BYTES);
    }

    private static int getSlotBytes(int length) {
        int stepBytes = Math.max(16, Integer.highestOneBit(length) / 4);
        return Math.ceilDiv(length, stepBytes) * stepBytes;
    }

    private LongArrayList getFreeAddresses(int slotBytes) {
        return freeAddressesBySize.computeIfAbsent(slotBytes, _ -> new LongArrayList());
    }

    private long allocateSlot(int slotBytes) {
        LongArrayList freeAddresses = getFreeAddresses(slotBytes);
        if (!freeAddresses.isEmpty()) {
            return freeAddresses.popLong();
        }
        if (slabOffset + slotBytes > slabs[slabs.length - 1].capacity()) {
            ByteBuffer[] extended = Arrays.copyOf(slabs, slabs.length + 1);
            extended[slabs.length] = ByteBuffer.allocateDirect(Math.max(SLAB_BYTES, slotBytes));
            slabs = extended;
            slabOffset = 0;
        }
        long address = ((long) (slabs.length - 1) << Integer.SIZE) | slabOffset;
        slabOffset += slotBytes;
        return address;
    }
}
