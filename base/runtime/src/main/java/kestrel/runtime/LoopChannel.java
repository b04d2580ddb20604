package kestrel.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Carries frames and tasks, in order, from one loop to another, a turn's worth at a time. It belongs to the first. */
final class LoopChannel {
    private static final int MAX_KEPT_BYTES = 1 << 20;
    private static final int MAX_SPARES = 32;
    private static final int MAX_SPARE_BYTES = 4 << 20;
    /** A gateway has dozens of these channels, which its smallest heap must hold too. */
    private static final int HEAP_PER_SPARE_BYTE = 1024;

    interface Addressee {
        /** On the receiving loop. The bytes are valid only during the call. */
        void take(byte[] bytes, int offset, int length);
    }

    /**
     * Counts one connection's bytes that the other loop has yet to take, by the parcels that they left in, so that a parcel's return
     * visits no connection. While parcels queue up it counts some that were taken lately.
     */
    abstract static class Sender {
        private final LoopChannel channel;
        // So many bytes are in parcels up to such a number.
        private long olderBytes;
        private long olderParcel;
        private long newerBytes;
        private long newerParcel;

        Sender(LoopChannel channel) {
            this.channel = channel;
        }

        final void sendTo(Addressee addressee, byte[] bytes, int offset, int length) {
            if (bytesOnTheWay() == 0 || olderParcel == channel.dispatchedParcels) {
                olderBytes += length;
                olderParcel = channel.dispatchedParcels;
            } else {
                newerBytes += length;
                newerParcel = channel.dispatchedParcels;
            }
            channel.frame(addressee, bytes, offset, length);
        }

        final long bytesOnTheWay() {
            while (olderBytes > 0 && olderParcel < channel.returnedParcels) {
                olderBytes = newerBytes;
                olderParcel = newerParcel;
                newerBytes = 0;
            }
            return olderBytes + newerBytes;
        }
    }

    private final class Parcel implements Runnable {
        final List<Addressee> addressees = new ArrayList<>();
        final ByteBuf lengths = Unpooled.buffer();
        final ByteBuf bytes = Unpooled.buffer();
        int keptBytes;

        @Override
        public void run() {
            int at = bytes.arrayOffset();
            for (int i = 0; i < addressees.size(); i++) {
                int length = lengths.getIntLE(i * Integer.BYTES);
                addressees.get(i).take(bytes.array(), at, length);
                at += length;
            }
            returned.add(this);
        }
    }

    private final EventLoop to;
    private final Queue<Parcel> returned = new ConcurrentLinkedQueue<>();
    private final List<Parcel> spares = new ArrayList<>();
    private Parcel filling = new Parcel();
    private long dispatchedParcels;
    private long returnedParcels;
    private long bytesOnTheWay;
    private long spareBytes;

    LoopChannel(EventLoop to) {
        this.to = to;
    }

    void frame(Addressee addressee, byte[] bytes, int offset, int length) {
        filling.addressees.add(addressee);
        filling.lengths.writeIntLE(length);
        filling.bytes.writeBytes(bytes, offset, length);
    }

    void task(Runnable task) {
        filling.addressees.add((_, _, _) -> task.run());
        filling.lengths.writeIntLE(0);
    }

    /** Whether this turn has added so much that it should not wait for the turn's end. */
    boolean isFull() {
        return filling.bytes.writerIndex() + filling.lengths.writerIndex() >= MAX_KEPT_BYTES / 2;
    }

    boolean isEmpty() {
        return filling.addressees.isEmpty();
    }

    /** Of the frames that have yet to be dispatched. */
    int waitingBytes() {
        return filling.bytes.writerIndex();
    }

    /** Sends what this turn has added, and returns how many bytes the other loop has yet to take. */
    long dispatch() {
        for (Parcel parcel = returned.poll(); parcel != null; parcel = returned.poll()) {
            reclaim(parcel);
        }
        if (!isEmpty()) {
            bytesOnTheWay += filling.bytes.writerIndex() + filling.lengths.writerIndex();
            to.post(filling);
            dispatchedParcels++;
            filling = spares.isEmpty() ? new Parcel() : spares.removeLast();
            spareBytes -= filling.keptBytes;
        }
        return bytesOnTheWay;
    }

    private void reclaim(Parcel parcel) {
        returnedParcels++;
        bytesOnTheWay -= parcel.bytes.writerIndex() + parcel.lengths.writerIndex();
        if (parcel.bytes.capacity() <= MAX_KEPT_BYTES
                && spares.size() < MAX_SPARES
                && spareBytes + parcel.bytes.capacity()
                        < Math.min(MAX_SPARE_BYTES, to.heapBytes() / HEAP_PER_SPARE_BYTE)) {
            parcel.addressees.clear();
            parcel.lengths.clear();
            parcel.bytes.clear();
            parcel.keptBytes = parcel.bytes.capacity() + parcel.lengths.capacity();
            spareBytes += parcel.keptBytes;
            spares.add(parcel);
        }
    }
}
