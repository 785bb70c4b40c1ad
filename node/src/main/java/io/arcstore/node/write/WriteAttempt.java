package io.arcstore.node.write;

import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.Statement;
import java.util.List;
import java.util.function.Consumer;

/** One attempt of a write, at a replica that led its arc when the attempt arrived. {@code statements} are those of {@code write}. */
public record WriteAttempt(
        ArcReplica replica,
        Request.Write write,
        List<Statement> statements,
        Arrival arrival,
        Consumer<Response> responder) {
    WriteAttempt withWrite(Request.Write newWrite) {
        return new WriteAttempt(replica, newWrite, newWrite.listStatements(), arrival, responder);
    }

    public WriteAttempt withResponder(Consumer<Response> newResponder) {
        return new WriteAttempt(replica, write, statements, arrival, newResponder);
    }

    /** Returns an attempt that also runs {@code task} when it is answered. */
    public WriteAttempt withAnswerListener(Runnable task) {
        return new WriteAttempt(replica, write, statements, arrival, responder.andThen(_ -> task.run()));
    }
}
