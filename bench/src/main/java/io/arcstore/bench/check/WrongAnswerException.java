package io.arcstore.bench.check;

import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;

/** An answer that contradicts the writes that were sent and acknowledged. The message names the document. */
public final class WrongAnswerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public WrongAnswerException(Root root, long key, String problem) {
        super(root + "/" + Keys.toPath(key) + " " + problem, null, false, false);
    }
}
