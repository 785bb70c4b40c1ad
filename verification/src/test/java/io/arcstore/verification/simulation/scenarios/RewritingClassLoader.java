package io.arcstore.verification.simulation.scenarios;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Loads a private copy of all Arcstore classes, with some of them changed. */
final class RewritingClassLoader extends ClassLoader {
    private static final String PACKAGE_PREFIX = "io.arcstore.";

    private final Map<String, byte[]> changedClasses = new HashMap<>();

    /** The class names of {@code changes} omit the prefix {@code io.arcstore}. */
    RewritingClassLoader(List<CodeChange> changes) throws ClassNotFoundException {
        super(RewritingClassLoader.class.getClassLoader());
        for (CodeChange change : changes) {
            String name = PACKAGE_PREFIX + change.className();
            changedClasses.put(name, change.applyTo(readClass(name)));
        }
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith(PACKAGE_PREFIX)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        byte[] bytes = readClass(name);
        return defineClass(name, bytes, 0, bytes.length);
    }

    private byte[] readClass(String name) throws ClassNotFoundException {
        try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (input == null) {
                throw new ClassNotFoundException(name);
            }
            return changedClasses.getOrDefault(name, input.readAllBytes());
        } catch (IOException exception) {
            throw new ClassNotFoundException(name, exception);
        }
    }
}
