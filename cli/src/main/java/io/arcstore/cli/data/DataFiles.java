package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.arcstore.cli.backup.GzipInput;
import io.arcstore.cli.console.Failures;
import io.arcstore.client.options.PrivateFiles;
import io.arcstore.client.options.PrivateFiles.ContentWriter;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.zip.GZIPOutputStream;

/** Opens the files that commands name. {@code -} is a standard stream, and a name that ends in {@code .gz} is gzip. */
final class DataFiles {
    static final String STANDARD_STREAM = "-";

    private static final int BUFFER_BYTES = 64 << 10;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private DataFiles() {}

    /** Returns the content of {@code name} after its byte order mark, if it has one. */
    static InputStream openInput(String name) throws IOException {
        InputStream source = name.equals(STANDARD_STREAM) ? System.in : Files.newInputStream(Path.of(name));
        try {
            if (isGzip(name)) {
                source = openVerifiedGzip(Path.of(name), source);
            }
            PushbackInputStream input = new PushbackInputStream(source, BYTE_ORDER_MARK.length);
            byte[] prefix = input.readNBytes(BYTE_ORDER_MARK.length);
            if (!Arrays.equals(prefix, BYTE_ORDER_MARK)) {
                refuseOtherEncodings(prefix);
                input.unread(prefix);
            }
            return input;
        } catch (IOException failure) {
            source.close();
            throw new IOException("cannot read " + name + ": " + Failures.getMessage(failure), failure);
        }
    }

    static byte[] readFile(String name, int maxBytes) throws IOException {
        try (InputStream input = openInput(name)) {
            byte[] content = input.readNBytes(maxBytes + 1);
            if (content.length > maxBytes) {
                throw new ArcstoreException(
                        ErrorCode.TOO_LARGE, "the input exceeds the limit of " + maxBytes + " bytes");
            }
            return content;
        }
    }

    /** Returns a buffered stream that, unlike {@link System#out}, reports a full disk and a closed pipe. */
    static OutputStream openStandardOutput() {
        return new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);
    }

    /** Writes a file that only its owner can read. An existing file is replaced only by complete, durable content. */
    static void writeFile(String name, ContentWriter content) throws IOException {
        if (name.equals(STANDARD_STREAM)) {
            OutputStream stream = openStandardOutput();
            try {
                content.writeContent(stream);
            } finally {
                stream.flush();
            }
            return;
        }
        Path file = Path.of(name);
        PrivateFiles.requireReplaceable(file);
        PrivateFiles.replaceFile(file, target -> {
            try (OutputStream stream = new BufferedOutputStream(
                    isGzip(name) ? new GZIPOutputStream(target, BUFFER_BYTES) : target, BUFFER_BYTES)) {
                content.writeContent(stream);
            }
        });
    }

    /**
     * Reads {@code file} twice, because the checksum of a member follows its data. Damage can decode to other text and then look like a
     * truncation, so nothing of a truncated file is returned either. It closes {@code source}, the open stream of {@code file}.
     */
    private static InputStream openVerifiedGzip(Path file, InputStream source) throws IOException {
        boolean isPipe = !Files.isRegularFile(file);
        FileChannel channel = isPipe
                ? FileChannel.open(Files.createTempFile("arcstore", ".gz"), READ, WRITE, DELETE_ON_CLOSE)
                : FileChannel.open(file);
        try (source) {
            if (isPipe) {
                source.transferTo(Channels.newOutputStream(channel));
            }
            verifyGzip(Channels.newInputStream(channel.position(0)));
            return new GzipInput(Channels.newInputStream(channel.position(0)));
        } catch (IOException failure) {
            channel.close();
            throw failure;
        }
    }

    private static void verifyGzip(InputStream source) throws IOException {
        LineNumberReader reader = new LineNumberReader(new InputStreamReader(new GzipInput(source), ISO_8859_1));
        try {
            reader.transferTo(Writer.nullWriter());
        } catch (EOFException truncation) {
            throw new IOException("line " + (reader.getLineNumber() + 1) + ": " + truncation.getMessage(), truncation);
        }
    }

    /** None of these prefixes is valid UTF-8. */
    private static void refuseOtherEncodings(byte[] prefix) throws IOException {
        String hex = HexFormat.of().formatHex(prefix);
        if (hex.startsWith("fffe") || hex.startsWith("feff")) {
            throw new IOException("the content is UTF-16 or UTF-32; expected UTF-8");
        }
        if (hex.startsWith("1f8b")) {
            throw new IOException("the content is gzip; decompress it, or use a file name that ends in .gz");
        }
    }

    private static boolean isGzip(String name) {
        return name.toLowerCase(Locale.ROOT).endsWith(".gz");
    }
}
