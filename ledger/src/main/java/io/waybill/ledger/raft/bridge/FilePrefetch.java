package io.waybill.ledger.raft.bridge;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * JRaft asks for a piece of a checkpoint only once it has written the last, so a node asks for the next few early. They
 * queue on the leader's link, where commits then wait behind them. That is worth it only while the cluster lacks a vote, so
 * a non-voter keeps only 2 MB under way.
 */
final class FilePrefetch {
    private static final int VOTERS_PIECES = 36;
    private static final int NON_VOTERS_PIECES = 4;

    private final Map<GetFileRequest, CompletableFuture<GetFileResponse>> ahead = new HashMap<>();

    /** A piece waits on its connection behind all those that were asked for before it. */
    static long patience(long millisForAFew) {
        return VOTERS_PIECES * millisForAFew / NON_VOTERS_PIECES;
    }

    synchronized CompletableFuture<GetFileResponse> get(
            GetFileRequest piece,
            boolean forVoter,
            Function<GetFileRequest, CompletableFuture<GetFileResponse>> fetch) {
        CompletableFuture<GetFileResponse> wanted = ahead.remove(piece);
        if (wanted == null) {
            ahead.clear(); // another file, or another try
            wanted = fetch.apply(piece);
        }
        // Most files fit in one piece. A piece past a file's end comes back empty.
        for (int i = 1; piece.getOffset() > 0 && i < (forVoter ? VOTERS_PIECES : NON_VOTERS_PIECES); i++) {
            long offset = piece.getOffset() + i * piece.getCount();
            var _ = ahead.computeIfAbsent(piece.toBuilder().setOffset(offset).build(), fetch);
        }
        return wanted;
    }
}
