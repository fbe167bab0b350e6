package io.waybill.server.routing;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;

/**
 * The chunks that a node holds from an earlier reply, which it names when it forwards a request.
 *
 * @param process the one that gave the chunks their ids, and the only one to which they mean anything
 */
record Offer(long process, long[] ids) {
    void pack(Packer out) {
        out.fixed(process).number(ids.length);
        for (long id : ids) {
            out.number(id);
        }
    }

    static Offer read(Unpacker in) {
        Offer offer = new Offer(in.fixed(), new long[in.count()]);
        for (int i = 0; i < offer.ids.length; i++) {
            offer.ids[i] = in.number();
        }
        return offer;
    }
}
