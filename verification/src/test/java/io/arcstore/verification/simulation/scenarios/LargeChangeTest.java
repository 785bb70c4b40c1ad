package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Extent;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import io.arcstore.storage.api.RowView;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The large values of change rows are stored by owner, so that only their own partition reads them. */
class LargeChangeTest extends FeedScenario {
    private static final int PADDING_BYTES = 16 << 10;

    private static String createLargeValue(String character) {
        return "{\"value\":\"" + character.repeat(PADDING_BYTES) + "\"}";
    }

    @Test
    void scanOfAPartitionDoesNotReadTheLargeChangesOfAnother() {
        createFeed();
        for (int orderId = 0; orderId < 8; orderId++) {
            client.put(ORDERS + "/" + orderId, createLargeValue("a")).awaitValue();
        }
        splitBefore(ORDERS + "/9");
        cluster.runFor(2 * SECOND);
        Arc arc = Objects.requireNonNull(
                cluster.getTopology().getArcIndex().findContaining(inspector.getPosition(ORDERS + "/9")));
        Extent extent = arc.extent();
        var rows = getDisk(arc.owners().getFirst()).getStore().getDocuments().getRowSource();
        assertThat(rows.listRows(key -> !extent.contains(key.owner())))
                .filteredOn(row -> row.value().length > PADDING_BYTES)
                .hasSize(8);

        RowPage page = RowView.scanIgnoringMarks(rows, extent, RowRange.ALL, PADDING_BYTES);

        assertThat(page.nextKey()).as("the continuation of the scan").isNull();
    }

    @Test
    void largeChangesAreDeliveredAfterASplitAndDeletedAfterTheRetention() {
        String cursor = createFeed(FEED, null, 30, /* hasPrevious= */ true);
        client.put(ORDERS + "/1", createLargeValue("a")).awaitValue();
        client.put(ORDERS + "/2", NEW_VALUE).awaitValue();
        client.put(ORDERS + "/1", createLargeValue("b")).awaitValue();
        client.delete(ORDERS + "/1").awaitValue();
        splitBefore(ORDERS + "/2");

        List<ChangeRecord> changes = readToEnd(FEED, cursor).changes();

        assertThat(changes)
                .extracting(change -> formatJson(change.json()))
                .containsExactly(createLargeValue("a"), NEW_VALUE, createLargeValue("b"), "");
        assertThat(changes.subList(2, 4))
                .extracting(change -> formatJson(change.previousJson()))
                .containsExactly(createLargeValue("a"), createLargeValue("b"));
        cluster.runFor(90 * SECOND);
        assertThat(countChangeRows()).as("the expired rows and values").isZero();
    }

    private static String formatJson(byte @Nullable [] json) {
        return new String(Objects.requireNonNullElse(json, new byte[0]), UTF_8);
    }
}
