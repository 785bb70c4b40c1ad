package io.arcstore.verification.faults;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A small ext4 file system on a loop device, mounted on the data directory of one node. It ends with the mount namespace. */
record NodeVolume(Path dataDirectory) {
    private static final String SIZE = "1240M";

    /** Moves the files of the stopped node into a new image beside its data directory, and mounts that. */
    void mountImage() {
        String image = getImageFile().toString();
        CommandResult.runChecked("mkfs.ext4", "-q", "-m", "0", "-d", dataDirectory.toString(), image, SIZE);
        DiskFaults.clearDirectory(dataDirectory);
        CommandResult.runChecked("mount", "-o", "loop,discard", image, dataDirectory.toString());
    }

    /** Unmounts and deletes the image, if there is one. */
    void deleteImage() {
        if (Files.exists(getImageFile())) {
            CommandResult.runChecked("umount", "--lazy", dataDirectory.toString());
            DiskFaults.deletePath(getImageFile());
        }
    }

    /** Allocates all free space but {@code remainingBytes} to a filler file, as another program would. */
    void growFiller(long remainingBytes) {
        long excessBytes = dataDirectory.toFile().getUsableSpace() - remainingBytes;
        if (excessBytes > 0) {
            // If the node takes space meanwhile, fallocate fails and keeps all that it got.
            long fillerBytes = getFillerFile().toFile().length() + excessBytes;
            CommandResult.runCommand(List.of(
                    "fallocate",
                    "--length",
                    Long.toString(fillerBytes),
                    getFillerFile().toString()));
        }
    }

    void deleteFiller() {
        DiskFaults.deletePath(getFillerFile());
    }

    private Path getFillerFile() {
        return dataDirectory.resolve("filler");
    }

    private Path getImageFile() {
        return dataDirectory.resolveSibling(dataDirectory.getFileName() + ".ext4");
    }
}
