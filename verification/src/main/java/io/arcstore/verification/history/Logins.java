package io.arcstore.verification.history;

import io.arcstore.model.json.FieldPredicate;
import io.arcstore.routing.Document;
import io.arcstore.routing.QueryPage;
import io.arcstore.routing.ScanPage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.databind.json.JsonMapper;

/** Documents whose integer {@link #MEMBER} has a unique index. */
public final class Logins {
    public static final String MEMBER = "login";

    private Logins() {}

    public static String formatLogin(int value, long writeId) {
        return "{\"" + MEMBER + "\":" + value + ",\"write\":" + writeId + "}";
    }

    public static int getValue(byte[] json) {
        return JsonMapper.shared().readTree(json).get(MEMBER).intValue();
    }

    /** Throws an {@link AssertionError} if two of the documents of one snapshot have the same value. */
    public static void checkUnique(List<byte[]> documents) {
        List<Integer> values = documents.stream().map(Logins::getValue).toList();
        if (values.stream().distinct().count() < values.size()) {
            throw new AssertionError("two documents share a unique value: " + values);
        }
    }

    /**
     * Returns what records the result of a look-up of {@code value}, which is to be sent next. An empty one shows that each of {@code coordinates}
     * has lacked the value at some time during the call.
     */
    public static Consumer<QueryPage> invokeLookup(
            HistoryRecorder history,
            String client,
            int value,
            List<String> coordinates,
            Function<Document, ObservedDocument> converter) {
        Mutation.Predicate predicate = new Mutation.Predicate(MEMBER, FieldPredicate.Operator.EQ, value);
        ScanCall call = new ScanCall(
                history,
                client,
                "*/*/logins/*",
                new FilteredQuery(SubringQuery.ofDocument(coordinates.getFirst()), predicate, null, false));
        return page -> {
            call.addPage(call.createQuery().withLimit(1), new ScanPage(page.documents(), null), converter);
            call.recordDocuments(
                    page.documents().isEmpty()
                            ? coordinates
                            : List.of(page.documents().getFirst().getPath()));
        };
    }
}
