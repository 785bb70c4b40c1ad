package io.arcstore.verification.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.lang.ArchCondition;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.conditions.ArchConditions;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/** Rules for code that runs in the simulator, where the seed alone must determine the execution. */
final class DeterminismRules {
    static final ArchRule NO_IO = noClasses()
            .should()
            .dependOnClassesThat(
                    resideInAnyPackage("java.net..", "java.nio.channels..", "java.nio.file..", "io.netty.channel..")
                            .or(nameMatching("java\\.io\\.(File\\w*|RandomAccessFile|Console)"))
                            .or(nameMatching("java\\.lang\\.(IO|Process\\w*)")))
            .orShould(accessMembers("java\\.lang\\.System\\.(in|out|err)"))
            .as("simulated code performs no I/O");

    static final ArchRule NO_THREADS = noClasses()
            .should()
            .dependOnClassesThat(assignableTo(Thread.class)
                    .or(assignableTo(Executor.class))
                    .or(resideInAnyPackage("java.util.concurrent.locks", "io.netty.util.concurrent"))
                    .or(nameMatching("java\\.util\\.(Timer|concurrent\\.Executors)")))
            .orShould(accessMembers(
                    "java\\.util\\..*\\.(parallel\\w*|\\w+Async|orTimeout|completeOnTimeout|sleep)\\(.*",
                    ".*\\.wait\\((long|long, int)?\\)"))
            .as("simulated code uses no threads");

    static final ArchRule NO_CLOCKS = noClasses()
            .should()
            .dependOnClassesThat(nameMatching("java\\.(time\\.(Clock|InstantSource)|util\\.(Date|\\w*Calendar))"))
            .orShould(accessMembers(
                    "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(\\)", "java\\.time\\..*\\.now\\(.*"))
            .as("simulated code reads no system clock");

    static final ArchRule NO_UNSEEDED_RANDOMNESS = noClasses()
            .should()
            .dependOnClassesThat(nameMatching("java\\.(security\\.SecureRandom|util\\.concurrent\\.ThreadLocalRandom)"))
            .orShould(accessMembers(
                    "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
                    "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
                    "java\\.lang\\.System\\.identityHashCode\\(.*",
                    "java\\.util\\.UUID\\.randomUUID\\(\\)",
                    "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
                    "java\\.util\\.random\\.RandomGenerator(\\$\\w+)?\\.(of|getDefault)\\(.*",
                    "java\\.util\\.random\\.RandomGeneratorFactory\\.create\\(\\)"))
            .as("simulated code uses no unseeded randomness");

    private DeterminismRules() {}

    /** Matches calls, method references and field accesses whose target's full name matches one of the patterns. */
    private static ArchCondition<JavaClass> accessMembers(String... fullNamePatterns) {
        Pattern pattern = Pattern.compile(String.join("|", fullNamePatterns));
        return ArchConditions.accessTargetWhere(describe(
                "the target matches " + pattern,
                (JavaAccess<?> access) ->
                        pattern.matcher(access.getTarget().getFullName()).matches()));
    }
}
