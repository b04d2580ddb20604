package kestrel.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FramesTest {
    private static final List<Integer> LENGTHS = List.of(0, 1, 7, 8, 9, 125, 126, 127, 1000, 65_535, 65_536, 65_537);

    private final Random random = new Random(1);
    private final byte[] scratch = new byte[Frames.SCRATCH_BYTES];
    private int plainMessages;

    private static ByteBuf encode(boolean isMasked, List<WebSocketFrame> frames) {
        EmbeddedChannel channel = new EmbeddedChannel(new WebSocket13FrameEncoder(isMasked));
        channel.writeOutbound(frames.toArray());
        ByteBuf all = Unpooled.buffer();
        for (ByteBuf piece; (piece = channel.readOutbound()) != null; piece.release()) {
            all.writeBytes(piece);
        }
        return all;
    }

    private WebSocketFrame frame() {
        byte[] text = new byte[LENGTHS.get(random.nextInt(random.nextInt(20) == 0 ? LENGTHS.size() : 9))];
        for (int i = 0; i < text.length; i++) {
            text[i] = (byte) random.nextInt(128);
        }
        if (text.length > 0 && random.nextInt(5) == 0) {
            text[random.nextBoolean() ? text.length - 1 : random.nextInt(text.length)] = (byte) 0xC3;
        }
        ByteBuf content = Unpooled.wrappedBuffer(text);
        return switch (random.nextInt(24)) {
            case 0 -> new CloseWebSocketFrame();
            case 1, 2 -> new PingWebSocketFrame();
            case 3 -> new BinaryWebSocketFrame(content);
            case 4 -> new TextWebSocketFrame(false, 0, content);
            case 5 -> new ContinuationWebSocketFrame(random.nextBoolean(), 0, content);
            default -> new TextWebSocketFrame(content);
        };
    }

    /** All that the decoder tells of the bytes, which come in pieces of any length. */
    private void feed(ByteBuf bytes, ChannelHandler decoder, List<String> told) {
        EmbeddedChannel channel = new EmbeddedChannel(decoder, new SimpleChannelInboundHandler<WebSocketFrame>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
                told.add(frame.getClass().getSimpleName()
                        + frame.isFinalFragment()
                        + frame.content().toString(ISO_8859_1));
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                told.add(cause.toString());
            }
        });
        for (ByteBuf left = bytes.duplicate(); left.isReadable(); ) {
            int length = Math.min(left.readableBytes(), 1 + random.nextInt(random.nextBoolean() ? 8 : 4000));
            channel.writeInbound(Unpooled.copiedBuffer(left.readSlice(length)));
        }
        channel.finishAndReleaseAll();
    }

    @Test
    void itReadsWhatNettysDecoderDoes() {
        for (int round = 0; round < 2000; round++) {
            ByteBuf bytes = Unpooled.buffer();
            for (int left = 6; left > 0; left--) {
                int start = bytes.writerIndex();
                bytes.writeBytes(encode(random.nextInt(60) > 0, List.of(frame())));
                if (random.nextInt(20) == 0) {
                    bytes.setByte(
                            start + random.nextInt(Math.min(4, bytes.writerIndex() - start)),
                            random.nextInt(2) * random.nextInt());
                }
            }
            List<String> expected = new ArrayList<>();
            feed(bytes, new WebSocket13FrameDecoder(Frames.LIMITS), expected);
            List<String> told = new ArrayList<>();
            Frames.Listener listener = (text, length) -> {
                plainMessages++;
                String message = new String(text, 0, length, ISO_8859_1);
                assertThat(message.chars().allMatch(next -> next < 128)).isTrue();
                told.add("TextWebSocketFrametrue" + message);
            };
            feed(bytes, new Frames(scratch, listener), told);
            assertThat(told).isEqualTo(expected);
        }
        assertThat(plainMessages).isGreaterThan(1500);
    }

    @Test
    void itStartsAMessageAsNettysEncoderDoes() {
        for (int length : LENGTHS) {
            ByteBuf frame = Frames.startText(length, ByteBufAllocator.DEFAULT).writeZero(length);
            assertThat(frame).isEqualTo(encode(false, List.of(new TextWebSocketFrame("\0".repeat(length)))));
            frame.release();
        }
    }

    @Test
    void aPlainMessageDoesNotMakeAPausedSocketReadOn() {
        List<String> calls = new ArrayList<>();
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.config().setAutoRead(false);
        channel.pipeline()
                .addLast(
                        new ChannelOutboundHandlerAdapter() {
                            @Override
                            public void read(ChannelHandlerContext context) {
                                calls.add("read");
                            }
                        },
                        new Frames(scratch, (_, _) -> calls.add("message")));

        channel.writeInbound(encode(true, List.of(new TextWebSocketFrame("{}"))));

        assertThat(calls).containsExactly("message");
    }
}
