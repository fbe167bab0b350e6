package io.waybill.blob;

import io.vertx.core.Future;
import io.vertx.core.http.HttpServerResponse;

/** An answer that is decided but not yet sent, so that it can still be delayed or lost. */
interface Reply {
    Reply OK = HttpServerResponse::end;
    Reply NO_CONTENT = response -> response.setStatusCode(204).end();

    Future<Void> sendTo(HttpServerResponse response);
}
