package io.viewstamp.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Reads several files at once while the storage is being opened. */
final class ParallelReads {
    @FunctionalInterface
    interface Reader<T, R> {
        R read(T source) throws IOException;
    }

    private ParallelReads() {}

    /** Returns the results in the order of {@code sources}. Throws a failure only once every read has ended. */
    static <T, R> List<R> readAll(Executor executor, Collection<T> sources, Reader<T, R> reader) throws IOException {
        List<CompletableFuture<R>> results = sources.stream()
                .map(source -> CompletableFuture.supplyAsync(() -> readUnchecked(source, reader), executor))
                .toList();
        try {
            CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException failure) {
                throw failure.getCause();
            }
            if (e.getCause() instanceof Error failure) {
                throw failure;
            }
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
        return results.stream().map(CompletableFuture::join).toList();
    }

    private static <T, R> R readUnchecked(T source, Reader<T, R> reader) {
        try {
            return reader.read(source);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
