package org.harbinger.lab.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

    private static final int USUAL_LARGEST_CYCLE = 3;

    /** The packages that have a larger cycle of classes. Lower a number when you can, and raise none. */
    private static final Map<String, Integer> LARGEST_CYCLES = Map.ofEntries(
            entry("api", 5),
            entry("cluster.replica", 33),
            entry("core.forecast", 5),
            entry("core.forecast.model", 6),
            entry("core.forecast.neighbours", 8),
            entry("core.geo", 7),
            entry("core.table", 4),
            entry("gateway.gbfs", 4),
            entry("index.placement", 5),
            entry("index.search", 20),
            entry("index.shard", 34),
            entry("index.watch", 4),
            entry("server.http", 16),
            entry("sim", 13),
            entry("transfer", 6),
            entry("wire", 8));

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

    /** A shard's old rules work on its state, and the shard enters them, so those two packages count as one. */
    @Test
    void packagesFormNoCycle() {
        assertThat(cycles(type -> type.getPackageName().replace("index.shard.old", "index.shard")))
                .isEmpty();
    }

    /** A class that is on a cycle can be understood only together with all the others there. Nested classes count as their outer one. */
    @Test
    void noCycleOfClassesHasGrown() {
        assertThat(cycles(type -> type.getName().replaceFirst("\\$.*", ""))).allSatisfy(cycle -> {
            String home = cycle.first().replaceAll("^org\\.harbinger\\.|\\.\\w+$", "");
            assertThat(cycle)
                    .as("a cycle in " + home)
                    .hasSizeLessThanOrEqualTo(LARGEST_CYCLES.getOrDefault(home, USUAL_LARGEST_CYCLE));
        });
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

    /** The sets of units that all depend on each other. Generated messages are left out, since they are plain data. */
    private static Set<SortedSet<String>> cycles(Function<JavaClass, String> unitOf) {
        MutableGraph<String> uses =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        CLASSES.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> use.getTargetClass().getName().matches("org\\.harbinger\\.(?!.*\\.wire\\.).*"))
                .forEach(use -> uses.putEdge(unitOf.apply(use.getOriginClass()), unitOf.apply(use.getTargetClass())));
        return uses.nodes().stream()
                .map(unit -> new TreeSet<>(Sets.intersection(
                        Graphs.reachableNodes(uses, unit), Graphs.reachableNodes(Graphs.transpose(uses), unit))))
                .filter(cycle -> cycle.size() > 1)
                .collect(Collectors.toSet());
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
