package dev.marisol.testbed;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Enforces the module table of docs/architecture.md. A rule that matches no class fails. */
@Tag("slow")
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.marisol");

  @ParameterizedTest
  @CsvSource({
    "runtime, controls runtime",
    "services, controls runtime services",
    "peers, controls runtime services peers",
    "node, controls runtime services peers node",
    "proxy, controls proxy",
    "checker, checker"
  })
  void moduleDependsOnlyOnEarlierModules(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAPackage(toPattern(module))
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.marisol..")
                .and(not(resideInAnyPackage(toPatterns(allowedModules.split(" "))))))
        .check(CLASSES);
  }

  @Test
  void controlsDependOnlyOnTheJdk() {
    classes()
        .that()
        .resideInAPackage(toPattern("controls"))
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            toPattern("controls"),
            "java..",
            "javax.crypto..",
            "javax.sql",
            "org.jspecify.annotations")
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gateway",
        "booking",
        "cache",
        "store",
        "protocol",
        "settings",
        "tier",
        "call",
        "availability",
        "membership"
      })
  void servicePackageUsesOnlyItselfAndTheSharedPackages(String name) {
    String[] allowed =
        Stream.of(name, "protocol", "settings", "tier", "call", "availability", "membership")
            .map(allowedName -> toPattern("services." + allowedName))
            .toArray(String[]::new);

    noClasses()
        .that()
        .resideInAPackage(toPattern("services." + name))
        .should()
        .dependOnClassesThat(
            resideInAPackage(toPattern("services")).and(not(resideInAnyPackage(allowed))))
        .check(CLASSES);
  }

  @Test
  void servicesLeaveTheControlSetToTheAssembly() {
    noClasses()
        .that()
        .resideInAPackage(toPattern("services"))
        .and()
        .resideOutsideOfPackage(toPattern("services.settings"))
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Control.class, ControlSet.class)
        .check(CLASSES);
  }

  @Test
  void onlyPeersUseThePeerLibraries() {
    noClasses()
        .that()
        .resideOutsideOfPackage(toPattern("peers"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "com.netflix..", "io.github.resilience4j..", "com.alibaba..", "io.github.bucket4j..")
        .check(CLASSES);
  }

  @Test
  void servicesReachTimeRandomnessNetworkAndDiskOnlyThroughTheRuntimeInterfaces() {
    noClasses()
        .that()
        .resideInAPackage(toPattern("services"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPatterns("runtime.netty", "runtime.file", "runtime.simulated"))
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty.channel..", "java.net..", "java.nio.file..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, ThreadLocalRandom.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }

  /** These methods of {@link Math} may round differently on another processor. */
  @Test
  void simulatedCodeUsesStrictMath() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPatterns(
                "controls",
                "runtime",
                "services",
                "peers",
                "node",
                "checker",
                "testbed.load",
                "testbed.search",
                "testbed.simulation",
                "testbed.sweep"))
        .should()
        .callMethodWhere(
            target(owner(type(Math.class)))
                .and(
                    target(
                        nameMatching(
                            "exp|expm1|log|log10|log1p|pow|cbrt|hypot|a?(sin|cos|tan)[h2]?"))))
        .check(CLASSES);
  }

  private static String toPattern(String name) {
    return "dev.marisol." + name + "..";
  }

  private static String[] toPatterns(String... names) {
    return Arrays.stream(names).map(ArchitectureTest::toPattern).toArray(String[]::new);
  }
}
