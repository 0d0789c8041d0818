package io.viewstamp.replication;

/** A serving group of A, B and C. The primary of view v is member v mod 3. */
abstract class ScriptedGroupTest {
    final TestGroup group = new TestGroup(1, "A", "B", "C");
    final TestNode a = group.getNode("A");
    final TestNode b = group.getNode("B");
    final TestNode c = group.getNode("C");
    final TestNode d = group.getNode("D");

    /** Commits {@code command} on A and B alone. B does not learn that it committed. */
    void commitWithoutC(String command) {
        group.dropRule = packet -> packet.to().equals("C");
        group.commit(command);
        group.dropRule = _ -> false;
    }

    /** Makes {@code node} promise {@code view}, as a message from {@code sender} in that view does. */
    void raiseView(TestNode node, String sender, long view) {
        raiseView(group, node.name, sender, view);
    }

    static void raiseView(TestGroup group, String node, String sender, long view) {
        group.getNode(node)
                .replica
                .onMessage(sender, new Envelope(0, view, ReplicaContext.NO_INCARNATION, new Message.StartViewChange()));
        group.runUntilIdle();
    }
}
