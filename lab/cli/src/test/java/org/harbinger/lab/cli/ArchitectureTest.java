package org.harbinger.lab.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the boundaries between modules, and keeps the simulated code free of the real world. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.harbinger");

    /** Each is matched against {@code owner.method(parameter types)}. */
    private static final Pattern REAL_WORLD = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)\\(.*",
            "java\\.time\\.\\w+\\.now\\(\\)",
            "java\\.lang\\.Thread\\.(<init>|sleep|ofVirtual|ofPlatform|startVirtualThread)\\(.*",
            "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom)\\..*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|completeOnTimeout|delayedExecutor)\\(.*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\((?!.*Executor).*",
            "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
            "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            "java\\.security\\.SecureRandom\\..*",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)"));

    @ParameterizedTest
    @CsvSource({
        "api, api",
        "wire, api",
        "client, api wire",
        "transfer, api wire client core",
        "runtime, runtime",
        "sim, runtime",
        "protocol, api runtime",
        "gateway, api wire client runtime protocol",
        "core, api",
        "cluster, api runtime",
        "index, api runtime protocol core cluster",
        "server, api wire runtime index",
        "field, api runtime protocol"
    })
    void aModuleUsesOnlyWhatItMay(String module, String allowed) {
        List<String> permitted = List.of((module + " " + allowed).split(" "));
        noClasses()
                .that()
                .resideInAnyPackage(packages(module))
                .should()
                .dependOnClassesThat(describe(
                        "belong to another module than " + permitted,
                        used -> used.getPackageName().startsWith("org.harbinger.")
                                && !permitted.contains(used.getPackageName().split("\\.", -1)[2])))
                .check(CLASSES);
    }

    @Test
    void modulesFormNoCycle() {
        slices().matching("org.harbinger.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    /** Generated messages are left out, since they are plain data that any layer may pass on. */
    @Test
    void theIndexsPackagesFormNoCycle() {
        slices().matching("org.harbinger.index.(*)").should().beFreeOfCycles().check(CLASSES);
    }

    /** The rest is public only so that the forecasts can have three packages. */
    @Test
    void thePartsOfTheForecastsAreEnteredOnlyByTheirDoors() {
        noClasses()
                .that()
                .resideOutsideOfPackage("org.harbinger.core.forecast..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("org\\.harbinger\\.core\\.forecast\\.(model|neighbours)\\."
                        + "(?!(Fitter|History|Sampling|Habits|LearningRules|Alerts)\\b).*")
                .check(CLASSES);
    }

    /** {@code ShardState} only holds and copies the {@code Arms}. */
    @Test
    void theRulesOfEarlierReleasesAreEnteredOnlyByTheirDoors() {
        String old = "org\\.harbinger\\.index\\.shard\\.old\\..*";
        String doors = ".*\\.(OldRules|ArmLiabilities|Comparison|ModelComparison)";
        noClasses()
                .that()
                .haveNameNotMatching(old)
                .should()
                .accessTargetWhere(describe(
                        "belongs to the old rules",
                        access -> access.getTargetOwner().getName().matches(old)
                                && !access.getTargetOwner().getName().matches(doors)
                                && !(access.getOriginOwner().getSimpleName().equals("ShardState")
                                        && access.getTargetOwner()
                                                .getSimpleName()
                                                .equals("Arms"))))
                .check(CLASSES);
    }

    /** They are public only so that the old rules can have a package of their own. */
    @Test
    void onlyAShardsOwnCodeTouchesTheFieldsOfItsState() {
        noClasses()
                .that()
                .resideOutsideOfPackage("org.harbinger.index.shard..")
                .should()
                .accessFieldWhere(describe(
                        "belongs to ShardState",
                        access -> access.getTargetOwner().getSimpleName().equals("ShardState")))
                .check(CLASSES);
    }

    @Test
    void simulatedCodeReadsNoRealClockAndStartsNoThread() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("api core cluster index protocol sim lab.replay"))
                .should()
                .accessTargetWhere(
                        describe("is a real clock, a thread or unseeded chance", ArchitectureTest::isRealWorld))
                .check(CLASSES);
    }

    @Test
    void theIndexReachesSocketsAndFilesOnlyThroughItsHost() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("core cluster index protocol"))
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "io\\.netty\\..*|java\\.net\\..*|java\\.nio\\.channels\\..*|java\\.nio\\.file\\.Files|.*\\.RealHost")
                .check(CLASSES);
    }

    private static boolean isRealWorld(JavaAccess<?> access) {
        return REAL_WORLD.matcher(access.getTarget().getFullName()).matches();
    }

    private static String[] packages(String modules) {
        return Arrays.stream(modules.split(" "))
                .map(module -> "org.harbinger." + module + "..")
                .toArray(String[]::new);
    }
}
