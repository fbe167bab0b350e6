package io.waybill.ledger.raft.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.Arrays;
import java.util.zip.CRC32C;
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
    void aFrameOfAnEarlierReleaseNeedsNoPreamble() {
        EmbeddedChannel receiver = channel();
        receiver.writeInbound(withoutPreamble());

        assertThat(receiver.<Frame>readInbound().body()).isEqualTo(BODY);
    }

    /** It takes the first preamble for a probe, and makes its receipts from that one's head. */
    @Test
    void anEarlierReleasesReceiptIsNotTakenForAPreamble() {
        for (int length = 0; length < 1000; length++) {
            ByteBuf head = Unpooled.copiedBuffer(encoded(), Integer.BYTES, 13).setLong(3, length);
            CRC32C checksum = new CRC32C();
            checksum.update(head.nioBuffer());
            ByteBuf receipt = Unpooled.buffer().writeInt(17).writeBytes(head).writeInt((int) checksum.getValue());
            EmbeddedChannel receiver = channel();

            receiver.writeInbound(receipt.writeBytes(withoutPreamble()));

            assertThat(receiver.<Frame>readInbound().body()).isEmpty();
            assertThat(receiver.<Frame>readInbound().body()).isEqualTo(BODY);
        }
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
