package io.waybill.harness.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.client.transport.Answer;
import io.waybill.client.transport.Attempt;
import io.waybill.client.transport.Call;
import io.waybill.client.transport.RetryPolicy;
import io.waybill.client.transport.Transport;
import io.waybill.protocol.Checks;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Puts the requests of Waybill's client under the {@link Attempts}. Choosing a node and resending stay the client's. */
record GovernedTransport(Transport inner, Runnable restart) implements Transport {
    private static final Pattern SEQUENCE = Pattern.compile("\"sequence-number\":(\\d+)");

    /** The client's own policy. The workload's can make a worker wait longer or stop sooner, and nothing else. */
    record Policy(RetryPolicy shipped) implements RetryPolicy {
        @Override
        public Duration timeout() {
            return shipped.timeout();
        }

        @Override
        public @Nullable Duration pause(Call call, int failures, Duration elapsed) {
            Duration own = shipped.pause(call, failures, elapsed);
            if (own == null) {
                return null;
            }
            Attempts.current().pause(own.toMillis());
            return Duration.ZERO;
        }
    }

    @Override
    public Answer send(Attempt attempt) throws IOException {
        Attempts attempts = Attempts.current();
        Call call = attempt.call();
        String strict = "false".equals(call.headers().get(Headers.REBASE)) ? new String(call.body(), UTF_8) : "";
        // A commit that brings its checks may land on a newer head, whatever its header says.
        if (!strict.contains('"' + Checks.FIELD + '"')) {
            SEQUENCE.matcher(strict)
                    .results()
                    .forEach(found -> attempts.strictBases().add(Long.parseLong(found.group(1)) - 1));
        }
        Supplier<Reply<Answer>> request = () -> exchange(attempt);
        // A rebuild after a restart sends other bytes under the same key, and rightly gets another answer.
        var identity = Arrays.asList(call.headers().get(Headers.KEY), ByteBuffer.wrap(call.body()));
        var reply = attempts.count(call.isChange() ? attempts.sendOnce(identity, request, restart) : request.get());
        if (reply.body() == null) {
            throw new IOException(reply.problem());
        }
        if (reply.status() == Problem.CONFLICT.status()) {
            attempts.pause(0);
        }
        return reply.body();
    }

    private Reply<Answer> exchange(Attempt attempt) {
        try {
            var answer = inner.send(attempt);
            return new Reply<>(
                    answer.status(),
                    answer::header,
                    answer.body().length,
                    answer,
                    answer.isSuccess() ? "" : answer.text());
        } catch (IOException e) {
            return Reply.none(e);
        }
    }
}
