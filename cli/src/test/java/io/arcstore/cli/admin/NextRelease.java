package io.arcstore.cli.admin;

import static io.arcstore.cli.TestCluster.LAUNCHER;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Feature;
import io.arcstore.model.Release;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Builds a release with the next format version, by editing and recompiling a few declarations of the current build. */
final class NextRelease {
    static final String VERSION = "99.0.0";
    private static final int FORMAT_VERSION = Release.CURRENT.formatVersion() + 1;
    private static final String SINCE = "@" + Since.class.getName() + "(" + Feature.class.getName() + ".NEXT) ";

    private final Path directory;
    private final Path sourceDirectory;
    private int nextTag = Tag.MAX_VALUE;

    NextRelease(Path directory) throws IOException {
        this.directory = directory;
        this.sourceDirectory = Files.createDirectories(directory.resolve("src"));
        editSource(Release.class, "new Release\\(.*?\\)", "new Release(\"" + VERSION + "\", " + FORMAT_VERSION + ")");
        editSource(Feature.class, "enum Feature \\{", "$0 NEXT(" + FORMAT_VERSION + "),");
    }

    /** Gives {@code variant} a new tag, so that the current release does not know it. */
    NextRelease replaceVariant(Class<?> variant) throws IOException {
        editSource(
                variant,
                "@Tag\\(" + variant.getAnnotation(Tag.class).value() + "\\)",
                SINCE + "@Tag(" + nextTag-- + ")");
        return this;
    }

    /** Adds a field that is set in every new instance of {@code type}, and that the current release skips. */
    NextRelease addIgnorableField(Class<?> type) throws IOException {
        return addField(type, "");
    }

    /** Adds a field that is set in every new instance of {@code type}, and that needs the next cluster version. */
    NextRelease addStoredField(Class<?> type) throws IOException {
        return addField(type, SINCE);
    }

    /** Returns the launcher of the release. */
    Path buildLauncher() throws IOException {
        Path libraryDirectory = Files.createDirectories(directory.resolve("lib"));
        List<Path> libraries = new ArrayList<>(listFiles(LAUNCHER.resolveSibling("cli/target/lib"), ".*\\.(jar|so)"));
        libraries.add(LAUNCHER.resolveSibling("cli/target/arcstore-cli.jar"));
        Path classDirectory = compileSources();
        for (Path library : libraries) {
            Path target = libraryDirectory.resolve(library.getFileName());
            if (library.getFileName().toString().startsWith("arcstore-")) {
                replaceClasses(Files.copy(library, target), classDirectory);
            } else {
                Files.createSymbolicLink(target, library);
            }
        }
        return Files.copy(
                LAUNCHER, Files.createDirectories(directory.resolve("bin")).resolve("arcstore"));
    }

    /** The old constructor remains, so no other class needs to be recompiled. */
    private NextRelease addField(Class<?> type, String annotations) throws IOException {
        StringJoiner parameters = new StringJoiner(", ", "(", ")");
        StringJoiner arguments = new StringJoiner(", ", "(1, ", ")");
        for (RecordComponent component : type.getRecordComponents()) {
            parameters.add(component.getGenericType().getTypeName().replace('$', '.') + " " + component.getName());
            arguments.add(component.getName());
        }
        String field = annotations + "@" + OptionalField.class.getName() + "(200) int addedField, ";
        String constructor = "public " + type.getSimpleName() + parameters + " { this" + arguments + "; }";
        editSource(
                type,
                "(record " + type.getSimpleName() + "\\()([^{]*\\{)",
                "$1" + field + "$2" + Matcher.quoteReplacement(constructor));
        return this;
    }

    private void editSource(Class<?> type, String regex, String replacement) throws IOException {
        String name = type.getNestHost().getName();
        Path copy = sourceDirectory.resolve(type.getNestHost().getSimpleName() + ".java");
        Path original = LAUNCHER.resolveSibling(
                name.split("\\.", -1)[2] + "/src/main/java/" + name.replace('.', '/') + ".java");
        String source = Files.readString(Files.exists(copy) ? copy : original);
        assertThat(source).containsPattern(regex);
        Files.writeString(copy, source.replaceFirst(regex, replacement));
    }

    private Path compileSources() throws IOException {
        Path classDirectory = directory.resolve("classes");
        String classPath = System.getProperty("java.class.path");
        List<String> arguments = new ArrayList<>(List.of("-d", classDirectory.toString(), "-cp", classPath));
        listFiles(sourceDirectory, ".*\\.java").forEach(source -> arguments.add(source.toString()));
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments.toArray(String[]::new));
        assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
        return classDirectory;
    }

    private static void replaceClasses(Path jar, Path classDirectory) throws IOException {
        try (FileSystem entries = FileSystems.newFileSystem(jar)) {
            for (Path classFile : listFiles(classDirectory, ".*\\.class")) {
                Path entry =
                        entries.getPath(classDirectory.relativize(classFile).toString());
                if (Files.exists(entry)) {
                    Files.copy(classFile, entry, StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
    }

    private static List<Path> listFiles(Path root, String regex) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> path.toString().matches(regex)).toList();
        }
    }
}
