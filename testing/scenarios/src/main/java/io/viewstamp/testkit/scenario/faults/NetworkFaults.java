package io.viewstamp.testkit.scenario.faults;

import io.viewstamp.testkit.proxy.FaultProxy;
import io.viewstamp.testkit.proxy.LinkFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Faults of the links between nodes and workers. Where faults overlap, the latest one that still lasts applies. */
final class NetworkFaults {
    private static final int FLAP_COUNT = 4;

    private record Link(String source, String destination) {}

    private record Rule(BiPredicate<String, String> matcher, LinkFault linkFault) {}

    private final FaultProxy proxy;
    private final List<String> nodes;
    private final List<String> workers;
    private final List<String> parties;
    private final List<Rule> rules = new ArrayList<>();
    private final Map<Link, LinkFault> appliedFaults = new HashMap<>();

    NetworkFaults(FaultProxy proxy, List<String> nodes, List<String> workers) {
        this.proxy = proxy;
        this.nodes = nodes;
        this.workers = workers;
        parties = Stream.concat(nodes.stream(), workers.stream()).toList();
    }

    void isolateNode(Fault fault, LinkFault linkFault) throws InterruptedException {
        isolateParty(fault, fault.chooseElement(nodes), linkFault);
    }

    void isolateWorker(Fault fault) throws InterruptedException {
        isolateParty(fault, fault.chooseElement(workers), LinkFault.DROP);
    }

    void slowDownNode(Fault fault) throws InterruptedException {
        isolateNode(
                fault,
                fault.random().nextBoolean()
                        ? LinkFault.ofDelay(Duration.ofMillis(fault.random().nextInt(20, 500)))
                        : LinkFault.ofBandwidth(fault.random().nextInt(5_000, 100_000)));
    }

    void partitionNetwork(Fault fault) throws InterruptedException {
        List<String> side = chooseSide(fault);
        fault.logInjection(side);
        dropLinks(fault.duration(), (source, destination) -> side.contains(source) != side.contains(destination));
    }

    void partitionOneWay(Fault fault) throws InterruptedException {
        List<String> side = chooseSide(fault);
        fault.logInjection("from " + side);
        dropLinks(fault.duration(), (source, destination) -> side.contains(source) && !side.contains(destination));
    }

    void partitionWithBridge(Fault fault) throws InterruptedException {
        List<String> order = fault.chooseElements(nodes, nodes.size());
        List<String> left = order.subList(0, order.size() / 2);
        List<String> right = order.subList(order.size() / 2 + 1, order.size());
        fault.logInjection(left + " from " + right);
        dropLinks(
                fault.duration(),
                (source, destination) -> (left.contains(source) && right.contains(destination))
                        || (right.contains(source) && left.contains(destination)));
    }

    void partitionIntoRing(Fault fault) throws InterruptedException {
        List<String> ring = fault.chooseElements(nodes, nodes.size());
        int maxDistance = Math.ceilDiv(ring.size() / 2, 2);
        fault.logInjection(ring);
        dropLinks(fault.duration(), (source, destination) -> {
            int distance = Math.abs(ring.indexOf(source) - ring.indexOf(destination));
            return ring.contains(source)
                    && ring.contains(destination)
                    && Math.min(distance, ring.size() - distance) > maxDistance;
        });
    }

    void dropRandomLinks(Fault fault) throws InterruptedException {
        List<Link> all = listLinks(nodes);
        List<Link> dropped = fault.chooseElements(all, fault.random().nextInt(1, all.size() / 3));
        fault.logInjection(dropped.stream()
                .map(link -> link.source() + "->" + link.destination())
                .toList());
        dropLinks(fault.duration(), (source, destination) -> dropped.contains(new Link(source, destination)));
    }

    void flapPartition(Fault fault) throws InterruptedException {
        List<String> side = chooseSide(fault);
        Duration interval = fault.duration().dividedBy(2 * FLAP_COUNT);
        fault.logInjection(side);
        for (int i = 0; i < FLAP_COUNT; i++) {
            dropLinks(interval, (source, destination) -> side.contains(source) != side.contains(destination));
            Thread.sleep(interval);
        }
    }

    private void isolateParty(Fault fault, String party, LinkFault linkFault) throws InterruptedException {
        fault.logInjection(party + " " + linkFault);
        applyRule(
                fault.duration(),
                new Rule((source, destination) -> source.equals(party) || destination.equals(party), linkFault));
    }

    private List<String> chooseSide(Fault fault) {
        return Stream.concat(
                        fault.chooseElements(nodes, fault.random().nextInt(1, nodes.size())).stream(),
                        fault.chooseElements(workers, fault.random().nextInt(workers.size() + 1)).stream())
                .toList();
    }

    private void dropLinks(Duration duration, BiPredicate<String, String> matcher) throws InterruptedException {
        applyRule(duration, new Rule(matcher, LinkFault.DROP));
    }

    private void applyRule(Duration duration, Rule rule) throws InterruptedException {
        changeRules(() -> rules.add(rule));
        try {
            Thread.sleep(duration);
        } finally {
            changeRules(() -> rules.remove(rule));
        }
    }

    private synchronized void changeRules(Runnable change) {
        change.run();
        if (rules.isEmpty()) {
            proxy.heal();
            appliedFaults.clear();
            return;
        }
        Map<LinkFault, Map<String, List<String>>> changes = listLinks(parties).stream()
                .filter(link -> !findFault(link).equals(appliedFaults.getOrDefault(link, LinkFault.NONE)))
                .collect(Collectors.groupingBy(
                        this::findFault,
                        Collectors.groupingBy(
                                Link::source, Collectors.mapping(Link::destination, Collectors.toList()))));
        changes.forEach((linkFault, destinationsBySource) -> destinationsBySource.forEach((source, destinations) -> {
            proxy.setFault(List.of(source), destinations, linkFault);
            destinations.forEach(destination -> appliedFaults.put(new Link(source, destination), linkFault));
        }));
    }

    private LinkFault findFault(Link link) {
        return rules.reversed().stream()
                .filter(rule -> rule.matcher().test(link.source(), link.destination()))
                .map(Rule::linkFault)
                .findFirst()
                .orElse(LinkFault.NONE);
    }

    private static List<Link> listLinks(List<String> names) {
        return names.stream()
                .flatMap(source -> names.stream()
                        .filter(destination -> !destination.equals(source))
                        .map(destination -> new Link(source, destination)))
                .toList();
    }
}
