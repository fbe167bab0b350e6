package io.waybill.client;

import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RunnableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.util.ThreadPools;

/**
 * Iceberg waits for its workers by asking {@code isDone} and sleeping 10 ms, twice in every commit. Here that question
 * runs the task on the asker's thread, or waits for the worker that got there first. A small commit never sleeps, and
 * a large one still reads its manifests in parallel.
 */
final class JoiningExecutor extends AbstractExecutorService {
    static final JoiningExecutor INSTANCE = new JoiningExecutor();

    private JoiningExecutor() {}

    @Override
    protected <T> RunnableFuture<T> newTaskFor(Runnable task, T value) {
        return new FutureTask<>(Executors.callable(task, value)) {
            private final CountDownLatch finished = new CountDownLatch(1);

            @Override
            protected void done() {
                finished.countDown();
            }

            @Override
            public boolean isDone() {
                run();
                try {
                    finished.await();
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                }
                return super.isDone();
            }
        };
    }

    @Override
    public void execute(Runnable task) {
        ThreadPools.getWorkerPool().execute(task);
    }

    /** The workers are Iceberg's, and live as long as the process. */
    @Override
    public void shutdown() {}

    @Override
    public List<Runnable> shutdownNow() {
        return List.of();
    }

    @Override
    public boolean isShutdown() {
        return false;
    }

    @Override
    public boolean isTerminated() {
        return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        return false;
    }
}
