package io.arcstore.verification.history;

import io.arcstore.model.json.FieldPredicate;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.verification.history.Operation.Result;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Converts between the mutations and results of a history and those of a client. */
public final class ClientOperations {
    private ClientOperations() {}

    /** {@code json} is the encoded value of a put or a patch. */
    public static Operation convertMutation(Mutation mutation, byte[] json) {
        String coordinate = mutation.coordinate();
        Operation operation = switch (mutation.kind()) {
            case PUT -> Operation.put(coordinate, json);
            case PATCH -> Operation.patch(coordinate, json);
            case DELETE -> Operation.delete(coordinate);
            case DELETE_RECURSIVE -> Operation.deleteSubtree(coordinate);
            case CHECK -> Operation.check(coordinate);
            case GET -> Operation.get(coordinate);
            case INCREMENT -> convertIncrement(coordinate, Objects.requireNonNull(mutation.increment()));
        };
        Mutation.Predicate predicate = mutation.predicate();
        if (predicate != null) {
            operation = predicate.equals(Mutation.Predicate.DOCUMENT_EXISTS)
                    ? operation.ifExists()
                    : operation.ifField(convertPredicate(predicate));
        }
        if (mutation.ifAbsent()) {
            return operation.ifAbsent();
        }
        return mutation.ifVersion() == 0 ? operation : operation.ifVersion(mutation.ifVersion());
    }

    /** {@code valueDecoder} yields the value that the history has for a document. */
    public static List<Result> convertResults(WriteResult result, Function<byte[], String> valueDecoder) {
        return result.results().stream()
                .map(operationResult -> switch (operationResult) {
                    case OperationResult.CounterValue counter ->
                        new Result(counter.operationIndex(), result.version(), counter.number());
                    case OperationResult.FoundDocument found ->
                        new Result(found.operationIndex(), found.version(), valueDecoder.apply(found.json()));
                })
                .toList();
    }

    private static Operation convertIncrement(String coordinate, Mutation.Increment increment) {
        Operation bounded = Operation.increment(coordinate, "/" + increment.member(), increment.amount())
                .withMin(increment.min())
                .withMax(increment.max());
        return increment.createsDocument() ? bounded.createIfAbsent() : bounded;
    }

    static FieldPredicate convertPredicate(Mutation.Predicate predicate) {
        String field = "/" + predicate.member();
        return predicate.operator() == FieldPredicate.Operator.EXISTS
                ? FieldPredicate.of(field, predicate.operator(), true)
                : FieldPredicate.of(field, predicate.operator(), predicate.value());
    }
}
