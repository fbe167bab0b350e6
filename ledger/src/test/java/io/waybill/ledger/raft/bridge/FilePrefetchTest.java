package io.waybill.ledger.raft.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FilePrefetchTest {
    @Test
    void aNonVoterKeepsFourPiecesUnderWay() {
        assertThat(offsetsAskedForThreePieces(false)).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void aVoterKeeps36PiecesUnderWayAndAsksForEachOnce() {
        assertThat(offsetsAskedForThreePieces(true)).hasSize(38).doesNotHaveDuplicates();
    }

    private static List<Long> offsetsAskedForThreePieces(boolean forVoter) {
        FilePrefetch prefetch = new FilePrefetch();
        GetFileRequest.Builder piece =
                GetFileRequest.newBuilder().setReaderId(1).setFilename("1.sst").setCount(1);
        List<Long> asked = new ArrayList<>();
        for (int offset = 0; offset < 3; offset++) {
            var _ = prefetch.get(piece.setOffset(offset).build(), forVoter, request -> {
                asked.add(request.getOffset());
                return new CompletableFuture<>();
            });
        }
        return asked;
    }
}
