package io.arcstore.verification.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final List<String> MODULES = List.of(
            "model",
            "raft",
            "protocol",
            "routing",
            "storage.api",
            "controller",
            "node",
            "storage",
            "archive",
            "client",
            "server",
            "bench",
            "cli",
            "verification");

    private static final JavaClasses MAIN_CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.arcstore");

    private static final JavaClasses SIMULATED_CLASSES = MAIN_CLASSES.that(resideInAnyPackage(
            "io.arcstore.model..",
            "io.arcstore.raft..",
            "io.arcstore.protocol..",
            "io.arcstore.routing..",
            "io.arcstore.storage.api..",
            "io.arcstore.controller..",
            "io.arcstore.node.."));

    @Test
    void simulatedModulesPerformNoIo() {
        DeterminismRules.NO_IO.check(SIMULATED_CLASSES);
    }

    @Test
    void simulatedModulesUseNoThreads() {
        DeterminismRules.NO_THREADS.check(SIMULATED_CLASSES);
    }

    @Test
    void simulatedModulesReadNoSystemClock() {
        DeterminismRules.NO_CLOCKS.check(SIMULATED_CLASSES);
    }

    @Test
    void simulatedModulesUseNoUnseededRandomness() {
        DeterminismRules.NO_UNSEEDED_RANDOMNESS.check(SIMULATED_CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.arcstore.(**)").should().beFreeOfCycles().check(MAIN_CLASSES);
    }

    @Test
    void modulesDependOnlyOnLowerLayers() {
        LayeredArchitecture layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String module : MODULES) {
            var classes = resideInAnyPackage("io.arcstore." + module + "..");
            layers = layers.layer(module)
                    .definedBy(
                            module.equals("storage")
                                    ? classes.and(resideOutsideOfPackage("io.arcstore.storage.api.."))
                                    : classes);
        }
        layers = layers.ignoreDependency(
                resideInAnyPackage("io.arcstore.raft.."), resideInAnyPackage("io.arcstore.model.format"));
        layers = layers.whereLayer("model").mayNotAccessAnyLayer();
        layers = layers.whereLayer("raft").mayNotAccessAnyLayer();
        layers = layers.whereLayer("protocol").mayOnlyAccessLayers("model", "raft");
        layers = layers.whereLayer("routing").mayOnlyAccessLayers("model", "protocol");
        layers = layers.whereLayer("node")
                .mayOnlyAccessLayers("model", "raft", "protocol", "routing", "storage.api", "controller");
        layers = layers.whereLayer("storage.api").mayOnlyAccessLayers("model", "protocol");
        layers = layers.whereLayer("controller").mayOnlyAccessLayers("model", "protocol");
        layers = layers.whereLayer("storage").mayOnlyAccessLayers("model", "protocol", "storage.api");
        layers = layers.whereLayer("archive").mayOnlyAccessLayers("model", "protocol", "storage");
        layers = layers.whereLayer("client").mayOnlyAccessLayers("model", "raft", "protocol", "routing");
        layers = layers.whereLayer("bench").mayOnlyAccessLayers("model", "protocol", "routing", "client");
        layers = layers.whereLayer("server")
                .mayOnlyAccessLayers(
                        "model", "raft", "protocol", "routing", "node", "storage.api", "storage", "archive", "client");
        layers = layers.whereLayer("verification").mayNotBeAccessedByAnyLayer();
        layers.ensureAllClassesAreContainedInArchitecture().check(MAIN_CLASSES);
    }
}
