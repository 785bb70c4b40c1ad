package io.arcstore.server.http;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;

/** An INVALID_REQUEST that has the status 415. */
final class UnsupportedMediaException extends ArcstoreException {
    UnsupportedMediaException(String message) {
        super(ErrorCode.INVALID_REQUEST, message);
    }
}
