package io.waybill.ledger.raft.engine;

import com.google.common.primitives.Bytes;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import java.util.Optional;

/** A number that rides on one of JRaft's messages. JRaft passes over it, and so does a release that does not know it. */
public enum ExtraField {
    /** On a request without entries, for the {@link ForkAlarm}. */
    FINGERPRINT(100),
    /** On a heartbeat, if the leader wants the voters to vouch. */
    NOTES_WANTED(101),
    /** On the reply to a heartbeat or to entries: the note that it is given under, as {@link Vouches} counts it. */
    NOTE(102),
    /** On a vote: a random number, which changes when the voter restarts. */
    LIFE(103);

    private final int number;

    ExtraField(int number) {
        this.number = number;
    }

    public UnknownFieldSet with(long value) {
        return UnknownFieldSet.newBuilder()
                .addField(number, Field.newBuilder().addVarint(value).build())
                .build();
    }

    /** Protocol buffers read two messages in a row as one. */
    public byte[] addTo(byte[] message, long value) {
        return Bytes.concat(message, with(value).toByteArray());
    }

    public Optional<Long> in(Message message) {
        return message.getUnknownFields().getField(number).getVarintList().stream()
                .findFirst();
    }
}
