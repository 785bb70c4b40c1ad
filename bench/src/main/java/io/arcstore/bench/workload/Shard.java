package io.arcstore.bench.workload;

/** One of {@code count} disjoint sets of roots. Only the process that owns a root reads or writes it. */
public record Shard(int index, int count) {
    public static final Shard ALL = new Shard(0, 1);

    public Shard {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException("shard I/N needs 0 <= I < N, got " + index + "/" + count);
        }
    }

    /** Parses {@code I/N}. */
    public static Shard parse(String text) {
        String[] parts = text.split("/", -1);
        if (parts.length != 2) {
            throw new IllegalArgumentException("shard must have the form I/N, got " + text);
        }
        return new Shard(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
    }

    public boolean contains(Root root) {
        return root.index() % count == index;
    }

    /**
     * Returns a root of this shard whose index is near that of {@code root}, among {@code rootCount} of its kind. That is the top seller only
     * if {@code root} is.
     */
    public Root findNearestRoot(Root root, int rootCount) {
        if (contains(root)) {
            return root;
        }
        int nearestIndex = root.index() - root.index() % count + index;
        Root nearest = new Root(root.isSeller(), nearestIndex < rootCount ? nearestIndex : nearestIndex - count);
        return nearest.equals(Root.TOP_SELLER) ? new Root(true, count) : nearest;
    }
}
