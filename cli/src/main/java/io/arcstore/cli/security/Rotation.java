package io.arcstore.cli.security;

import static io.arcstore.cli.security.CertificateAuthority.KEY_FILE;
import static io.arcstore.cli.security.CertificateAuthority.TOKEN_FILE;
import static io.arcstore.cli.security.CertificateAuthority.writeCertificates;
import static io.arcstore.cli.security.CertificateAuthority.writePrivateFile;
import static io.arcstore.server.security.ServerTls.CA_FILE;

import io.arcstore.client.options.TokenOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the root token and the key of a {@link CertificateAuthority} in three steps. Hosts whose files are one step apart
 * still accept each other.
 *
 * <p>The subdirectory {@code rotation} has the old and the new credentials, and the current step. A step is recorded before
 * its files are derived from these, so after a crash {@link #writeFiles} completes it.
 */
public final class Rotation {
    private final Path directory;
    private final Path stateDirectory;
    private final Path stepFile;

    /** Exists from the end of one rotation to the start of the next. */
    private final Path completionMarker;
    /** The old root token, then the new one. */
    private final Path tokensFile;

    private final Path oldCaFile;
    /** Absent if only the root token changes. */
    private final Path newAuthority;

    /** The steps, in order. */
    public enum Step {
        /** Hosts accept the new credentials too. */
        ADD,
        /** Hosts present the new credentials. */
        SWITCH,
        /** Hosts refuse the old credentials. */
        RETIRE;

        /** Returns the step that must be current before this one, or null for the first. */
        public @Nullable Step findPrevious() {
            return switch (this) {
                case ADD -> null;
                case SWITCH -> ADD;
                case RETIRE -> SWITCH;
            };
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** {@code directory} is that of the authority. */
    public Rotation(Path directory) {
        this.directory = directory;
        stateDirectory = directory.resolve("rotation");
        stepFile = stateDirectory.resolve("step");
        completionMarker = directory.resolve("rotation-completed");
        tokensFile = stateDirectory.resolve("tokens");
        oldCaFile = stateDirectory.resolve("old.crt");
        newAuthority = stateDirectory.resolve("authority");
    }

    /** Returns the current step, or null if no rotation is in progress. */
    public @Nullable Step findStep() throws IOException {
        return Files.exists(stepFile) ? Step.valueOf(Files.readString(stepFile).strip()) : null;
    }

    /** Returns whether the last rotation has ended, and no other has started. */
    public boolean isCompleted() {
        return Files.exists(completionMarker) && Files.notExists(stepFile);
    }

    /** Returns whether the rotation keeps the authority. The current step must be ADD or SWITCH. */
    public boolean isTokenOnly() {
        return Files.notExists(oldCaFile);
    }

    /** Generates the new credentials. No rotation may be in progress. */
    public void generateCredentials(boolean isTokenOnly) throws IOException {
        FileUtils.deleteDirectory(stateDirectory.toFile());
        Files.deleteIfExists(completionMarker);
        String oldToken = CertificateAuthority.open(directory).readRootTokens().getFirst();
        String newToken = Secrets.generateSecret();
        if (!isTokenOnly) {
            writePrivateFile(oldCaFile, Files.readString(directory.resolve(CA_FILE)));
            CertificateAuthority.openOrCreate(newAuthority, newToken);
        }
        writePrivateFile(tokensFile, oldToken + "\n" + newToken + "\n");
    }

    /** Makes {@code step} current, and brings the authority and every host directory to it. It is idempotent. */
    public void writeFiles(Step step) throws IOException {
        writePrivateFile(stepFile, step.name() + "\n");
        if (Files.exists(oldCaFile)) {
            writeAuthority(step);
        }
        if (step == Step.SWITCH) {
            writePrivateFile(directory.resolve(TOKEN_FILE), readTokens().getLast() + "\n");
        } else if (step == Step.RETIRE) {
            Files.deleteIfExists(tokensFile);
            Files.deleteIfExists(oldCaFile);
        }
        CertificateAuthority.open(directory).updateHosts();
        if (step == Step.RETIRE) {
            writePrivateFile(completionMarker, "");
            FileUtils.deleteDirectory(stateDirectory.toFile());
        }
    }

    /** Returns the old and the new root token while both are accepted, and otherwise none. */
    List<String> readTokens() throws IOException {
        return Files.exists(tokensFile) ? TokenOptions.readRootTokens(tokensFile, List.of()) : List.of();
    }

    private void writeAuthority(Step step) throws IOException {
        String oldPem = Files.readString(oldCaFile);
        String newPem = Files.readString(newAuthority.resolve(CA_FILE));
        writeCertificates(
                directory.resolve(CA_FILE),
                switch (step) {
                    case ADD -> oldPem + newPem;
                    case SWITCH -> newPem + oldPem;
                    case RETIRE -> newPem;
                });
        if (step == Step.SWITCH) {
            writePrivateFile(directory.resolve(KEY_FILE), Files.readString(newAuthority.resolve(KEY_FILE)));
        }
    }
}
