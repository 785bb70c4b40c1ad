package io.arcstore.cli.console;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a size such as {@code 4096}, {@code 512m} or {@code 2g} to bytes. Units are powers of 1,024. */
public final class ByteSize implements ITypeConverter<Long> {
    private static final Pattern SIZE = Pattern.compile("([0-9]{1,18})|([0-9]{1,6})([kmgt])");

    @Override
    public Long convert(String text) {
        Matcher matcher = SIZE.matcher(text.toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new TypeConversionException("'" + text + "' is not a size such as 4096, 512m or 2g");
        }
        return matcher.group(1) != null
                ? Long.parseLong(text)
                : Long.parseLong(matcher.group(2)) << (10 * (1 + "kmgt".indexOf(matcher.group(3))));
    }
}
