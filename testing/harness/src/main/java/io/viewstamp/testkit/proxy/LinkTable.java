package io.viewstamp.testkit.proxy;

import io.viewstamp.testkit.proxy.ProxyCommand.SetFault;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All links, created on first use, and the rules that determine their faults. Thread-safe. */
final class LinkTable {
    private record Key(String source, String destination) {}

    private final Map<Key, Link> links = new HashMap<>();
    private final List<SetFault> rules = new ArrayList<>();

    synchronized Link getLink(String source, String destination) {
        return links.computeIfAbsent(
                new Key(source, destination),
                _ -> new Link(rules.reversed().stream()
                        .filter(rule -> rule.matches(source, destination))
                        .map(SetFault::fault)
                        .findFirst()
                        .orElse(LinkFault.NONE)));
    }

    synchronized void addRule(SetFault rule) {
        if (rule.matches(FaultProxy.ANY, FaultProxy.ANY)) {
            rules.clear();
        }
        rules.add(rule);
        links.forEach((key, link) -> {
            if (rule.matches(key.source(), key.destination())) {
                link.setFault(rule.fault());
            }
        });
    }
}
