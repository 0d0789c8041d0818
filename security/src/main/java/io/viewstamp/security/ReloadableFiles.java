package io.viewstamp.security;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last valid value of some files. It compares contents, so renames and symbolic links need no special case. */
final class ReloadableFiles<T> {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadableFiles.class);
    private static final int MAX_FILE_BYTES = 16 * 1024 * 1024;
    private static final byte[][] NO_CONTENTS = {};

    interface Parser<T> {
        /** {@code contents} has one element per file. */
        T parseContents(byte[][] contents) throws IOException;
    }

    private final List<Path> files;
    private final Parser<T> parser;
    private final BiFunction<T, byte[][], T> fallback;
    private volatile T value;
    private byte[][] appliedContents;
    private byte[][] previousContents;
    private String loggedErrorMessage = "";

    ReloadableFiles(List<Path> files, Parser<T> parser) throws IOException {
        this(files, parser, (previous, contents) -> previous);
    }

    /** @param fallback computes the value from the previous one and from contents that {@code parser} has refused */
    ReloadableFiles(List<Path> files, Parser<T> parser, BiFunction<T, byte[][], T> fallback) throws IOException {
        this.fallback = fallback;
        this.files = files;
        this.parser = parser;
        appliedContents = readFiles(files);
        previousContents = appliedContents;
        value = parser.parseContents(appliedContents);
    }

    T getValue() {
        return value;
    }

    /**
     * Blocks. Keeps the value if the files are unreadable, and uses the fallback if they are invalid.
     *
     * @param requireStable applies only what the previous call has also read, because a half-written file can be valid
     */
    synchronized void reloadFiles(boolean requireStable) {
        try {
            byte[][] contents = readFiles(files);
            boolean stable = Arrays.deepEquals(contents, previousContents);
            previousContents = contents;
            if (Arrays.deepEquals(contents, appliedContents)) {
                loggedErrorMessage = "";
            } else if (stable || !requireStable) {
                applyContents(contents);
                LOG.info("Reloaded {}", files);
            }
        } catch (IOException | RuntimeException e) {
            String problem = String.valueOf(e.getMessage());
            if (!problem.equals(loggedErrorMessage)) {
                loggedErrorMessage = problem;
                LOG.error("Cannot reload, so the previous version stays in use: {}", problem);
            }
        }
    }

    /**
     * Blocks. Replaces {@link #reloadFiles} while the files are known to be incomplete.
     *
     * @param merger computes the value from the previous one and from the incomplete contents
     */
    synchronized void mergeIncompleteFiles(BiFunction<T, byte[][], T> merger) {
        previousContents = NO_CONTENTS;
        try {
            T merged = merger.apply(value, readFiles(files));
            if (!merged.equals(value)) {
                value = merged;
                appliedContents = NO_CONTENTS;
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("Cannot read the incomplete {}", files, e);
        }
    }

    private void applyContents(byte[][] contents) throws IOException {
        try {
            value = parser.parseContents(contents);
            appliedContents = contents;
        } catch (IOException e) {
            T replacement = fallback.apply(value, contents);
            if (!replacement.equals(value)) {
                value = replacement;
                appliedContents = contents;
                loggedErrorMessage = String.valueOf(e.getMessage());
                LOG.error("Cannot reload, so only the revocations are applied: {}", loggedErrorMessage);
            }
            throw e;
        }
    }

    private static byte[][] readFiles(List<Path> files) throws IOException {
        byte[][] contents = new byte[files.size()][];
        for (int index = 0; index < contents.length; index++) {
            contents[index] = readFile(files.get(index));
        }
        return contents;
    }

    private static byte[] readFile(Path file) throws IOException {
        SecretPaths.checkPath(file);
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(MAX_FILE_BYTES);
            if (input.read() >= 0) {
                throw new IOException("it exceeds " + MAX_FILE_BYTES + " bytes");
            }
            return content;
        } catch (NoSuchFileException e) {
            throw new IOException("cannot read " + file + ": no such file", e);
        } catch (AccessDeniedException e) {
            throw new IOException("cannot read " + file + ": permission denied", e);
        } catch (IOException e) {
            throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
        }
    }
}
