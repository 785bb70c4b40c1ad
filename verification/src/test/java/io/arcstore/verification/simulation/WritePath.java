package io.arcstore.verification.simulation;

import io.arcstore.model.Release;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.Extension;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestInstanceFactoryContext;
import org.junit.jupiter.api.extension.TestInstancePreConstructCallback;
import org.junit.jupiter.api.extension.TestTemplateInvocationContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContextProvider;

/** What the arcs of a test log. The default is {@link #CHANGE_SETS}; {@link LegacyWritePath} and {@link OnBothWritePaths} change it. */
public enum WritePath {
    /** Requests, as in a cluster whose upgrade is not finalized. */
    LEGACY,
    CHANGE_SETS;

    private static final ThreadLocal<WritePath> SELECTED = ThreadLocal.withInitial(() -> CHANGE_SETS);

    public static boolean isLegacy() {
        return SELECTED.get() == LEGACY;
    }

    /** Starts a cluster with the write path of the running test. */
    public static SimulatedCluster startCluster(long seed, ClusterConfig config) {
        return SimulatedCluster.start(
                Environment.create(seed, null), isLegacy() ? config.withRelease(Release.MINIMUM) : config);
    }

    /** Selects this write path for a {@code script} that JUnit does not run. */
    public void runScript(Runnable script) {
        SELECTED.set(this);
        try {
            script.run();
        } finally {
            SELECTED.remove();
        }
    }

    /** Selects {@code path} from the construction of a test instance to the end of its test. */
    static class Selector
            implements TestInstancePreConstructCallback, AfterEachCallback, TestTemplateInvocationContext {
        private final WritePath path;

        Selector(WritePath path) {
            this.path = path;
        }

        @Override
        public ExtensionContextScope getTestInstantiationExtensionContextScope(ExtensionContext rootContext) {
            return ExtensionContextScope.TEST_METHOD;
        }

        @Override
        public void preConstructTestInstance(TestInstanceFactoryContext factoryContext, ExtensionContext context) {
            SELECTED.set(path);
        }

        @Override
        public void afterEach(ExtensionContext context) {
            SELECTED.remove();
        }

        @Override
        public String getDisplayName(int invocationIndex) {
            return "[" + path + "]";
        }

        @Override
        public List<Extension> getAdditionalExtensions() {
            return List.of(this);
        }
    }

    static final class LegacySelector extends Selector {
        LegacySelector() {
            super(LEGACY);
        }
    }

    static final class InvocationProvider implements TestTemplateInvocationContextProvider {
        @Override
        public boolean supportsTestTemplate(ExtensionContext context) {
            return true;
        }

        @Override
        public Stream<Selector> provideTestTemplateInvocationContexts(ExtensionContext context) {
            return Stream.of(values()).map(Selector::new);
        }
    }
}
