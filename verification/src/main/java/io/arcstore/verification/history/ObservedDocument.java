package io.arcstore.verification.history;

/** A document as a read returned it. JSON objects are compared as trees, and other values as text. */
public record ObservedDocument(String coordinate, long version, String value) {
    @Override
    public String toString() {
        return coordinate + "@" + version + " = " + value;
    }
}
