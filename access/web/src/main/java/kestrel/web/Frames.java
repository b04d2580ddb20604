package kestrel.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;
import kestrel.protocol.Bytes;

/**
 * Reads a WebSocket's frames. The usual one is a whole message of ASCII text, which it unmasks straight into the array that is parsed.
 * All others are left to Netty, which copies a frame to a buffer of its own, and passes that through two more handlers.
 */
final class Frames extends WebSocket13FrameDecoder {
    @FunctionalInterface
    interface Listener {
        /** The bytes are valid only during the call. */
        void onPlainMessage(byte[] text, int length);
    }

    static final WebSocketDecoderConfig LIMITS = WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(Limits.BODY_BYTES)
            .closeOnProtocolViolation(false)
            .build();

    /** The room that {@code scratch} needs, since it is unmasked by whole words. */
    static final int SCRATCH_BYTES = Limits.BODY_BYTES + Long.BYTES;

    private static final int WHOLE_TEXT = 0x81;
    private static final int MASKED = 0x80;
    private static final int SHORT_HEADER_BYTES = 2;
    /** A length from this on is in the next two bytes. */
    private static final int TWO_BYTE_LENGTH = 126;

    private static final int EIGHT_BYTE_LENGTH = 127;
    private static final int MOST_HEADER_BYTES = SHORT_HEADER_BYTES + Long.BYTES;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private final byte[] scratch;
    private final Listener listener;
    /** Netty's decoder has begun a frame, or has met a close or a fault. */
    private boolean isMidFrame;

    private boolean isMidMessage;
    private boolean hasToldPlain;

    Frames(byte[] scratch, Listener listener) {
        super(LIMITS);
        this.scratch = scratch;
        this.listener = listener;
    }

    /** Room for a whole message of text, with its header written. */
    static ByteBuf startText(int length, ByteBufAllocator buffers) {
        ByteBuf frame = buffers.directBuffer(MOST_HEADER_BYTES + length).writeByte(WHOLE_TEXT);
        if (length < TWO_BYTE_LENGTH) {
            return frame.writeByte(length);
        }
        return length <= Character.MAX_VALUE
                ? frame.writeByte(TWO_BYTE_LENGTH).writeShort(length)
                : frame.writeByte(EIGHT_BYTE_LENGTH).writeLong(length);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        if (!isMidFrame && !isMidMessage && takesPlain(in)) {
            return;
        }
        isMidFrame = true;
        super.decode(context, in, out);
        if (!out.isEmpty() && out.getLast() instanceof WebSocketFrame frame) {
            isMidFrame = frame instanceof CloseWebSocketFrame;
            if (!(frame instanceof PingWebSocketFrame || frame instanceof PongWebSocketFrame)) {
                isMidMessage = !frame.isFinalFragment();
            }
        }
    }

    /** Netty reads on, even while reading is paused, if its decoder has given it nothing. It has not seen the plain messages. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (hasToldPlain) {
            hasToldPlain = false;
            discardSomeReadBytes();
            context.fireChannelReadComplete();
        } else {
            super.channelReadComplete(context);
        }
    }

    /** Returns false if the next frame is Netty's to read. Otherwise it has been told, or more of it must come first. */
    private boolean takesPlain(ByteBuf in) {
        int start = in.readerIndex();
        if (in.readableBytes() < SHORT_HEADER_BYTES + Integer.BYTES || in.getUnsignedByte(start) != WHOLE_TEXT) {
            return false;
        }
        int length = in.getUnsignedByte(start + 1) - MASKED;
        int maskAt = start + SHORT_HEADER_BYTES;
        if (length < 0 || length == EIGHT_BYTE_LENGTH) {
            return false;
        } else if (length == TWO_BYTE_LENGTH) {
            length = in.getUnsignedShort(maskAt);
            maskAt += Short.BYTES;
            if (length < TWO_BYTE_LENGTH) {
                return false;
            }
        }
        int end = maskAt + Integer.BYTES + length;
        if (end > in.writerIndex()) {
            return true;
        }
        in.getBytes(maskAt + Integer.BYTES, scratch, 0, length);
        if (!unmasksToAscii(length, in.getUnsignedIntLE(maskAt))) {
            return false;
        }
        in.readerIndex(end);
        hasToldPlain = true;
        listener.onPlainMessage(scratch, length);
        return true;
    }

    private boolean unmasksToAscii(int length, long mask) {
        byte[] text = scratch;
        long twice = mask << Integer.SIZE | mask;
        long seen = 0;
        int at = 0;
        for (; at + Long.BYTES <= length; at += Long.BYTES) {
            long word = Bytes.getLong(text, at) ^ twice;
            Bytes.putLong(text, at, word);
            seen |= word;
        }
        long last = (Bytes.getLong(text, at) ^ twice) & ((1L << (Byte.SIZE * (length - at))) - 1);
        Bytes.putLong(text, at, last);
        return ((seen | last) & HIGH_BITS) == 0;
    }
}
