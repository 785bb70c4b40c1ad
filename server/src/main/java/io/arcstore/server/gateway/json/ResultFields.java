package io.arcstore.server.gateway.json;

import io.arcstore.client.Location;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Stripe;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.model.json.JsonWriter.FieldName;
import io.arcstore.routing.Document;
import io.arcstore.routing.Page;
import io.arcstore.routing.QueryPage;
import io.arcstore.routing.SubringResult;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Adds the fields of a result to a JSON object. */
public final class ResultFields {
    private static final FieldName COORDINATE = new FieldName("coordinate");
    private static final FieldName DOCUMENT = new FieldName("document");

    private ResultFields() {}

    public static void addDocument(JsonWriter writer, Document document) {
        writer.addUtf8String(
                COORDINATE, PositionCodec.decodeUtf8Path(document.stored().position()));
        Versions.addVersion(writer, document.getVersion())
                .addExpiryTime(document.stored().expiresAt())
                .addDocument(DOCUMENT, document.getJson());
    }

    public static void addPage(JsonWriter writer, Page page) {
        writer.addLong("epoch", page.epoch())
                .addStrings("nodes", page.nodes())
                .addObjects("subrings", page.subrings(), subring -> addSubring(writer, subring));
    }

    private static void addSubring(JsonWriter writer, SubringResult subring) {
        writer.addString("path", subring.path());
        addDocuments(writer, subring.documents(), subring.cursor());
        addCount(writer, subring.count());
    }

    public static void addQueryPage(JsonWriter writer, QueryPage page) {
        addDocuments(writer, page.documents(), page.cursor());
        addCount(writer, page.count());
        writer.addStrings("nodes", page.nodes());
    }

    private static void addCount(JsonWriter writer, @Nullable Long count) {
        if (count != null) {
            writer.addLong("count", count);
        }
    }

    public static void addDocuments(JsonWriter writer, List<Document> documents, @Nullable String cursor) {
        writer.addObjects("documents", documents, document -> addDocument(writer, document))
                .addString("cursor", cursor);
    }

    public static void addGetResults(JsonWriter writer, List<Optional<Document>> results) {
        writer.addOptionalObjects("results", results, document -> addDocument(writer, document));
    }

    public static void addLocation(JsonWriter writer, Location location) {
        writer.addLong("epoch", location.epoch()).addObjects("arcs", location.arcs(), arc -> addArc(writer, arc));
    }

    private static void addArc(JsonWriter writer, Location.ArcLocation arc) {
        Location.Piece piece = arc.piece();
        writer.addLong("id", arc.id())
                .addString("leader", arc.leader())
                .addStrings("owners", arc.owners())
                .addString("start", Objects.toString(piece.start(), null))
                .addString("end", Objects.toString(piece.end(), null));
        Stripe stripe = piece.stripe();
        if (stripe != null) {
            writer.addLong("stripe_index", stripe.index()).addLong("stripe_count", stripe.count());
        }
    }
}
