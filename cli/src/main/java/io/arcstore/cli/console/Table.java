package io.arcstore.cli.console;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/** A text table with a header row and left-aligned columns. */
public final class Table {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] columnWidths;

    public Table(String... headers) {
        columnWidths = new int[headers.length];
        addRow((Object[]) headers);
    }

    /** Adds a row with one cell per header. */
    public void addRow(Object... cells) {
        List<String> row = Arrays.stream(cells).map(String::valueOf).toList();
        Arrays.setAll(
                columnWidths,
                column -> Math.max(columnWidths[column], row.get(column).length()));
        rows.add(row);
    }

    /** Returns the rows, without a final line feed. */
    @Override
    public String toString() {
        StringJoiner lines = new StringJoiner("\n");
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < row.size(); column++) {
                String cell = row.get(column);
                line.append(cell).repeat(' ', columnWidths[column] - cell.length() + COLUMN_GAP);
            }
            lines.add(line.toString().stripTrailing());
        }
        return lines.toString();
    }
}
