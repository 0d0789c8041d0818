# Stale data and remedies on the status page

## The problem

A tab whose node was paused said "healthy" for 45 s and more, because a browser keeps the old page while a reload hangs. Each group
and node had its own advice, so one outage gave contradictory instructions, and `force-recover` was refused while the catalog was down.

## Decisions

| Question | Choice | Rejected by reasoning, not built |
|---|---|---|
| How a page knows its age | CSS animations count the seconds and reveal a warning at 15 s. Chromium runs them during a pending reload. | A script: the content security policy permits none, in case a name is ever left unescaped |
| Links to other nodes | Each survey reply carries the node's HTTP address | Gossip, whose service addresses released nodes parse as etcd listeners |
| Remedies | One list: new nodes, removals that restore a majority, `--lost`, the catalog, the namespaces | Letting `force-recover` do all of it: the majority check keeps a minority from creating a second catalog |

With three of five nodes killed, the page's seven commands succeeded in order, and all namespaces served again.

## A wrong guess

The first `promtool` test passed with the broken rule for frequent view changes. Its samples fell exactly on both ends of the
one-minute range, which real scrapes do not. With a sample interval of 60.001 s the old rule fails.
