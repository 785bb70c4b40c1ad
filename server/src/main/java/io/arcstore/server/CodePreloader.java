package io.arcstore.server;

import io.arcstore.protocol.wire.Codec;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the code of a node before it starts. Otherwise the event loop would do that at the first failover or split, while
 * requests wait. It follows the references in class files, so new code needs no registration; see journal/code-warm-up.md.
 */
public final class CodePreloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(CodePreloader.class);
    private static final String PRODUCT_PACKAGE_PREFIX = "io.arcstore.";
    private static final ClassDesc CODEC_CLASS = ClassDesc.of(Codec.class.getName());

    private final Set<Class<?>> loadedClasses = new HashSet<>();
    private final Set<Class<?>> codecTypes = new HashSet<>();
    private final Queue<Class<?>> unvisitedClasses = new ArrayDeque<>();

    /** Call it before other threads run code of the node, because concurrent class initializations can deadlock. */
    public static void preloadNodeCode() {
        long startNanos = System.nanoTime();
        try {
            CodePreloader preloader = new CodePreloader();
            preloader.preloadReachableCode(NodeRunner.class);
            LOGGER.info(
                    "Preloaded {} classes in {} ms",
                    preloader.getLoadedClasses().size(),
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        } catch (IOException | ClassNotFoundException | RuntimeException | LinkageError failure) {
            LOGGER.warn("Preloading failed, so the remaining code is loaded on first use", failure);
        }
    }

    /** Initializes the product's classes that {@code root} can reach, and loads the library classes that those refer to. */
    void preloadReachableCode(Class<?> root) throws IOException, ClassNotFoundException {
        addClass(root);
        while (!unvisitedClasses.isEmpty()) {
            visitClass(unvisitedClasses.remove());
        }
        codecTypes.forEach(type -> Codec.of(type).deriveAll());
    }

    Set<Class<?>> getLoadedClasses() {
        return loadedClasses;
    }

    Set<Class<?>> getCodecTypes() {
        return codecTypes;
    }

    private void addClass(Class<?> type) {
        if (loadedClasses.add(type) && type.getName().startsWith(PRODUCT_PACKAGE_PREFIX)) {
            unvisitedClasses.add(type);
        }
    }

    private void visitClass(Class<?> type) throws IOException, ClassNotFoundException {
        Class.forName(type.getName(), true, type.getClassLoader());
        ClassModel classFile = parseClassFile(type);
        boolean usesCodec = false;
        for (PoolEntry entry : classFile.constantPool()) {
            if (entry instanceof ClassEntry reference && !reference.asSymbol().isArray()) {
                addClass(loadClass(reference.asSymbol()));
                usesCodec |= reference.asSymbol().equals(CODEC_CLASS);
            }
        }
        if (usesCodec) {
            for (MethodModel method : classFile.methods()) {
                collectCodecTypes(method.code().map(CodeModel::elementList).orElse(List.of()));
            }
        }
    }

    /** Adds the type of each {@code Codec.of(Type.class)} in {@code code}. */
    private void collectCodecTypes(List<CodeElement> code) throws ClassNotFoundException {
        for (int index = 1; index < code.size(); index++) {
            if (code.get(index) instanceof InvokeInstruction call
                    && call.owner().matches(CODEC_CLASS)
                    && call.name().equalsString("of")
                    && code.get(index - 1) instanceof ConstantInstruction argument
                    && argument.constantValue() instanceof ClassDesc type) {
                codecTypes.add(loadClass(type));
            }
        }
    }

    private static Class<?> loadClass(ClassDesc type) throws ClassNotFoundException {
        String descriptor = type.descriptorString();
        String name = descriptor.substring(1, descriptor.length() - 1).replace('/', '.');
        return Class.forName(name, false, CodePreloader.class.getClassLoader());
    }

    private static ClassModel parseClassFile(Class<?> type) throws IOException {
        String path = "/" + type.getName().replace('.', '/') + ".class";
        try (InputStream input = Objects.requireNonNull(type.getResourceAsStream(path), path)) {
            return ClassFile.of(ClassFile.LineNumbersOption.DROP_LINE_NUMBERS).parse(input.readAllBytes());
        }
    }
}
