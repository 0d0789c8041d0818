package io.viewstamp.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.viewstamp.testkit.workload.NamespacePlan.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadPlanTest {
    @Test
    void forlaneHasTheStatedTotals() {
        LoadPlan plan = new LoadPlan(Workloads.loadWorkload("forlane"), 1, "");
        List<NamespacePlan> namespaces = plan.getNamespaces();
        List<User> users =
                namespaces.stream().flatMap(each -> each.users().stream()).toList();
        double meanBytes = plan.getValues().getMeanBytes();

        assertThat(namespaces).hasSize(300);
        assertThat(namespaces.stream().filter(each -> each.replicaCount() == 5).count())
                .isEqualTo(60);
        assertThat(namespaces.stream().mapToInt(NamespacePlan::keyCount).sum() * meanBytes)
                .isCloseTo(2e9, within(1e5));
        assertThat(namespaces.getFirst().keyCount() * meanBytes).isCloseTo(50e6, within(1e3));
        assertThat(namespaces.stream()
                        .mapToDouble(each -> each.opsPerSecond() * each.writeFraction())
                        .sum())
                .isCloseTo(25_000, within(1.0));
        assertThat(namespaces.get(0).opsPerSecond() / namespaces.get(9).opsPerSecond())
                .isCloseTo(Math.pow(10, 0.7), within(1e-6));
        assertThat(users.stream().filter(User::hasSession).count()).isEqualTo(40_000);
        assertThat(users.stream()
                        .filter(user -> user.watchedGroup() >= 0)
                        .mapToInt(User::worker)
                        .distinct()
                        .count())
                .isEqualTo(9000);
        assertThat(users.stream()
                        .flatMap(user -> user.candidacies().stream())
                        .filter(NamespacePlan.Candidacy::initialLeader)
                        .count())
                .isEqualTo(plan.getElectionCount())
                .isBetween(1900L, 2100L);
        assertThat(plan.getElectionCount()
                        + namespaces.stream()
                                .mapToInt(NamespacePlan::shardSetSize)
                                .sum())
                .isEqualTo(4000);
    }

    @Test
    void fleetHasTheStatedTotalsAtEveryScaleAndInParts() {
        Workload fleet = Workloads.loadWorkload("fleet");
        List<NamespacePlan> union = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            union.addAll(new LoadPlan(fleet.withField("part_count", 3).withField("part_index", index), 1, "")
                    .getNamespaces());
        }

        assertThat(union.stream().map(NamespacePlan::name).distinct().count()).isEqualTo(10_000);
        assertThat(union.stream().filter(each -> each.users().isEmpty()).count())
                .isEqualTo(9400);
        assertThat(union.stream().mapToInt(each -> each.users().size()).sum()).isEqualTo(100_000);
        assertThat(union.stream().mapToInt(NamespacePlan::shardSetSize).sum()).isEqualTo(500_000);
        assertThat(union.stream().mapToInt(NamespacePlan::shardSetSize).max()).hasValue(65_536);
        assertThat(union.getFirst().shardSetSize()).isEqualTo(65_536);

        List<NamespacePlan> tenth = new LoadPlan(Workloads.scaleWorkload(fleet, 0.1), 1, "").getNamespaces();
        assertThat(tenth).hasSize(1000);
        assertThat(tenth.stream().mapToInt(NamespacePlan::shardSetSize).sum()).isEqualTo(50_000);
    }

    @Test
    void partsCoverEveryNamespaceOnceAtEqualRates() {
        Workload whole = Workloads.loadWorkload("forlane-small");
        List<NamespacePlan> union = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            List<NamespacePlan> part = new LoadPlan(
                            whole.withField("part_count", 4).withField("part_index", index), 1, "")
                    .getNamespaces();
            assertThat(part.stream().mapToDouble(NamespacePlan::opsPerSecond).sum())
                    .isCloseTo(whole.opsPerSecond() / 4, within(whole.opsPerSecond() / 50));
            union.addAll(part);
        }
        assertThat(union).containsExactlyInAnyOrderElementsOf(new LoadPlan(whole, 1, "").getNamespaces());
    }

    @Test
    void capacityWorkersUseEveryNamespace() {
        List<NamespacePlan> namespaces = new LoadPlan(Workloads.loadWorkload("capacity"), 1, "").getNamespaces();
        assertThat(namespaces.stream().mapToInt(NamespacePlan::keyCount).sum()).isEqualTo(100_000);
        assertThat(namespaces).allSatisfy(each -> assertThat(each.users()).hasSize(22));
    }

    @Test
    void extraNamespaceHasItsOwnSizeAndRate() {
        Workload workload = Workloads.loadWorkload("capacity")
                .withExtraNamespaces(new Workload.ExtraNamespace("large", 3, 256_000, 0, 500));
        NamespacePlan extra = new LoadPlan(workload, 1, "").getNamespaces().getLast();
        assertThat(extra.keyCount()).isEqualTo(1000);
        assertThat(extra.opsPerSecond() * extra.writeFraction()).isEqualTo(500);
    }

    @Test
    void workloadFileOverridesItsBaseAndRefusesUnknownFields(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("w.json"), "{\"base\": \"capacity\", \"value_bytes\": 64}");
        Workload workload = Workloads.loadWorkload(file.toString());
        assertThat(List.of(workload.valueBytes(), workload.nodeCount())).containsExactly(64, 3);

        Files.writeString(file, "{\"value_size\": 64}");
        assertThatThrownBy(() -> Workloads.loadWorkload(file.toString())).hasMessageContaining("value_size");
    }

    @Test
    void aliasTableSamplesInProportionToTheWeights() {
        double[] weights = {0.5, 0, 0.3, 0.15, 0.05};
        AliasTable table = new AliasTable(weights);
        SplittableRandom random = new SplittableRandom(1);
        double[] frequencies = new double[weights.length];
        for (int i = 0; i < 1_000_000; i++) {
            frequencies[table.sampleIndex(random)] += 1e-6;
        }
        assertThat(frequencies).containsExactly(weights, within(0.003));
    }

    @Test
    void valueWithOneWrongByteHasNoId() {
        ValueCodec codec = new ValueCodec(0, 1);
        byte[] bytes = codec.createValue(42).toByteArray();
        assertThat(codec.identifyValue(ByteString.copyFrom(bytes))).isEqualTo(ValueCodec.formatId(42));
        assertThat(codec.identifyValue(ByteString.copyFrom(bytes, 0, bytes.length - 1)))
                .startsWith("corrupt");
        bytes[bytes.length - 1] ^= 1;
        assertThat(codec.identifyValue(ByteString.copyFrom(bytes))).startsWith("corrupt");
    }
}
