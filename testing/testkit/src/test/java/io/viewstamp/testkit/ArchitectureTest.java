package io.viewstamp.testkit;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.Message;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dependency directions of ARCHITECTURE.md. This module has the product and the test tools on its class path. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.viewstamp");

    private static String[] toPackagePatterns(String names) {
        return Stream.of(names.split(" ", -1))
                .map(name -> "io.viewstamp." + name + "..")
                .toArray(String[]::new);
    }

    @ParameterizedTest
    @CsvSource({
        "protocol, protocol",
        "security, security",
        "timing, timing",
        "client, client protocol security timing",
        "etcd, etcd client protocol security timing",
        "collections, collections",
        "replication, replication collections timing",
        "statemachine, statemachine protocol collections timing",
        "management, management timing",
        "storage, storage",
        "server, server collections protocol security replication statemachine management storage timing",
        "monitoring, monitoring server client protocol security replication",
        "server.transport, server protocol security replication timing",
        "server.capacity, server protocol replication statemachine",
        "server.serving, server protocol replication statemachine",
        "server.replica, server protocol replication statemachine storage",
        "server.hosting, server collections protocol security replication statemachine storage timing",
    })
    void dependsOnlyOnTheAllowedModules(String module, String allowedModules) {
        noClasses()
                .that()
                .resideInAnyPackage(toPackagePatterns(module))
                .should()
                .dependOnClassesThat(resideInAPackage("io.viewstamp..")
                        .and(resideOutsideOfPackages(toPackagePatterns(allowedModules))))
                .check(CLASSES);
    }

    /** Flow control belongs to the protocol, whose safety argument assumes that its messages arrive whole or not at all. */
    @Test
    void onlyReplicationCreatesItsMessages() {
        noClasses()
                .that()
                .resideOutsideOfPackages(toPackagePatterns("replication"))
                .should()
                .callConstructorWhere(target(owner(assignableTo(Message.class).or(equivalentTo(Envelope.class)))))
                .check(CLASSES);
    }

    @Test
    void protocolCoresOpenNoFileOrSocket() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackagePatterns("replication statemachine management server.control"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..")
                .check(CLASSES);
    }

    @Test
    void simulatedCodeUsesOnlyInjectedClocksThreadsAndRandomSources() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackagePatterns(
                        "replication statemachine management storage server.control server.hosting server.transport"
                                + " server.replica server.serving server.capacity"
                                + " server.admission server.frontend server.shutdown client.core"))
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Executors.class, ThreadLocalRandom.class)
                .check(CLASSES);
    }

    /** The builder is a documented name in the API's package, and has to create the implementation. */
    @Test
    void packagesAreFreeOfCycles() {
        slices().matching("io.viewstamp.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(equivalentTo(ClientBuilder.class), alwaysTrue())
                .check(CLASSES);
    }
}
