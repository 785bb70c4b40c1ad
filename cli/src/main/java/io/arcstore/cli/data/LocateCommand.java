package io.arcstore.cli.data;

import io.arcstore.cli.console.Table;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.Location;
import io.arcstore.model.Stripe;
import io.arcstore.server.gateway.json.ResultFields;
import java.util.Objects;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** Prints the body of {@code GET /v1/locate}, or a table. */
@Command(name = "locate", description = "Show the arcs and nodes that hold the subtree of a coordinate.")
public final class LocateCommand extends ClientCommand {
    @Parameters(paramLabel = "COORDINATE", description = "For example users/8812.")
    private String coordinate = "";

    @Override
    int runCommand(ArcstoreClient client) {
        Location location = client.locate(coordinate);
        Table table = new Table("ARC", "LEADER", "OWNERS", "PIECE");
        location.arcs()
                .forEach(arc -> table.addRow(
                        arc.id(),
                        Objects.requireNonNullElse(arc.leader(), "-"),
                        String.join(",", arc.owners()),
                        describePartition(arc.piece())));
        output.printResult(
                writer -> ResultFields.addLocation(writer, location),
                () -> "Epoch " + location.epoch() + "\n\n" + table);
        return ExitCode.OK;
    }

    private static String describePartition(Location.Piece piece) {
        StringJoiner parts = new StringJoiner(", ").setEmptyValue("all");
        Stripe stripe = piece.stripe();
        if (stripe != null) {
            parts.add("stripe " + stripe.index() + "/" + stripe.count());
        }
        if (piece.start() != null) {
            parts.add("starts " + piece.start());
        }
        if (piece.end() != null) {
            parts.add("ends " + piece.end());
        }
        return parts.toString();
    }
}
