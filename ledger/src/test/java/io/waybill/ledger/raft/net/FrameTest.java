package io.waybill.ledger.raft.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FrameTest {
    private static final byte[] BODY = {1, 2, 3};

    @Test
    void noFlippedBitLeavesTheReceiverWaiting() {
        for (int bit = 0; bit < encoded().length * Byte.SIZE; bit++) {
            byte[] damaged = encoded();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            EmbeddedChannel receiver = channel();
            try {
                receiver.writeInbound(Unpooled.wrappedBuffer(damaged));
            } catch (DecoderException _) {
                continue;
            }
            throw new AssertionError("Bit " + bit + " went unnoticed");
        }
    }

    @Test
    void aFrameMayArriveByteByByte() {
        EmbeddedChannel receiver = channel();
        for (byte each : encoded()) {
            receiver.writeInbound(Unpooled.wrappedBuffer(new byte[] {each}));
        }

        assertThat(receiver.<Frame>readInbound().body()).isEqualTo(BODY);
    }

    @Test
    void aNodeOfAReleaseThatSendsNoPreambleIsRefusedWithWhatToDo() {
        assertThatThrownBy(() -> channel().writeInbound(withoutPreamble()))
                .hasMessageContaining("Upgrade all nodes to 0.5.0 first");
    }

    private static ByteBuf withoutPreamble() {
        byte[] whole = encoded();
        return Unpooled.wrappedBuffer(Arrays.copyOfRange(whole, whole.length - 28, whole.length));
    }

    private static byte[] encoded() {
        EmbeddedChannel sender = channel();
        sender.writeOutbound(new Frame(Topic.PROPOSE.code, Frame.NO_REPLY, 7, "n1", "n2", BODY));
        ByteBuf bytes = sender.readOutbound();
        try {
            return ByteBufUtil.getBytes(bytes);
        } finally {
            bytes.release();
        }
    }

    private static EmbeddedChannel channel() {
        EmbeddedChannel channel = new EmbeddedChannel();
        Frame.addCodec(channel.pipeline());
        return channel;
    }
}
