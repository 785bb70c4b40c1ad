package io.arcstore.archive.format;

import java.io.IOException;

/** An object of an archive is not what was written. Repeating the read does not help. */
public final class DamagedArchiveException extends IOException {
    DamagedArchiveException(String objectName, String reason) {
        super("the object " + objectName + " of the archive is damaged: " + reason);
    }
}
