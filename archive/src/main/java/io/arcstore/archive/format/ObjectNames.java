package io.arcstore.archive.format;

import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/** The names of objects. They reveal no coordinate, and sort so that those to be deleted form ranges. */
public final class ObjectNames {
    public static final String MANIFESTS = "manifests/";
    public static final String BASES = "bases/";
    public static final String CHANGES = "changes/";

    static final String HEADER = "arcstore-archive";

    private static final int SECONDS_PER_DIRECTORY = 1000;

    /** A suffix is that of a probe or of a temporary file. */
    private static final Pattern CREATED_NAME_PATTERN = Pattern.compile("(" + MANIFESTS + "[0-9]{19}|(" + BASES
            + "[0-9]{12}/|" + CHANGES + "[0-9]{10}/[0-9]{13}-)[0-9a-f-]{36})([.-][0-9a-f-]{36}.*)?");

    private ObjectNames() {}

    /** Returns whether an archive can have created the object {@code name} in one of its directories. */
    public static boolean isCreatedName(String name) {
        return CREATED_NAME_PATTERN.matcher(name).matches();
    }

    /** The newest manifest sorts first. */
    public static String formatManifestName(long sequence) {
        return MANIFESTS + formatNumber(Long.MAX_VALUE - sequence, 19);
    }

    /** Returns a new name that follows those of all manifests, so that an object left there is deleted with the old ones. */
    static String createProbeName() {
        return formatManifestName(0) + "-" + UUID.randomUUID();
    }

    static boolean isManifestName(String name) {
        return name.matches(MANIFESTS + "[0-9]{19}");
    }

    public static String formatBaseDirectory(long baseId) {
        return BASES + formatNumber(baseId, 12) + "/";
    }

    /** Returns a new name for a file or an index of a base. */
    public static String createBaseName(long baseId) {
        return formatBaseDirectory(baseId) + UUID.randomUUID();
    }

    /** Returns a bound that follows the names of all changes before {@code second}, and precedes the others. */
    public static String formatChangeBound(long second) {
        return CHANGES + formatNumber(second / SECONDS_PER_DIRECTORY, 10) + "/" + formatNumber(second, 13);
    }

    /** Returns a new name for a file or an index of the changes before {@code endSecond}. */
    public static String createChangeName(long endSecond) {
        return formatChangeBound(endSecond - 1) + "-" + UUID.randomUUID();
    }

    private static String formatNumber(long number, int digitCount) {
        return String.format(Locale.ROOT, "%0" + digitCount + "d", number);
    }
}
