package io.viewstamp.server.control.cluster;

import com.google.protobuf.ByteString;
import io.viewstamp.management.ClusterDirectory;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.management.PrimaryHint;
import io.viewstamp.protocol.Route;
import io.viewstamp.replication.Configuration;
import io.viewstamp.server.control.rpc.ControlProto.GroupConfiguration;
import io.viewstamp.server.control.rpc.ControlProto.GroupState;
import io.viewstamp.server.control.rpc.Formats;
import java.util.List;

/** Converts between replication's configurations, the manager's descriptors and clients' routes. */
public final class Descriptors {
    /** The name under which operators address the catalog. */
    public static final String CATALOG_DISPLAY_NAME = "_catalog";

    private Descriptors() {}

    public static ByteString encodeConfiguration(Configuration configuration) {
        return GroupConfiguration.newBuilder()
                .setFormatVersion(Formats.VERSION)
                .setEpoch(configuration.epoch())
                .setStartOpNumber(configuration.startOpNumber())
                .setProposalView(configuration.proposalView())
                .addAllMembers(configuration.members())
                .addAllIncarnations(configuration.incarnations())
                .addAllPreviousMembers(configuration.previousMembers())
                .build()
                .toByteString();
    }

    public static Configuration decodeConfiguration(ByteString bytes) {
        GroupConfiguration message = Formats.parse(
                GroupConfiguration.parser(), bytes, GroupConfiguration::getFormatVersion, "group configuration");
        return new Configuration(
                message.getEpoch(),
                message.getStartOpNumber(),
                message.getProposalView(),
                message.getMembersList(),
                message.getIncarnationsList(),
                message.getPreviousMembersList());
    }

    static GroupDescriptor createDescriptor(long groupId, String namespace, Configuration configuration) {
        return new GroupDescriptor(
                groupId,
                namespace,
                configuration.epoch(),
                configuration.members(),
                configuration.previousMembers(),
                false,
                encodeConfiguration(configuration));
    }

    public static GroupDescriptor createInitial(long groupId, String namespace, List<String> members) {
        return createDescriptor(groupId, namespace, Configuration.createInitial(members));
    }

    public static GroupDescriptor createDeleted(long groupId, String namespace) {
        return new GroupDescriptor(groupId, namespace, 0, List.of(), List.of(), true, ByteString.EMPTY);
    }

    public static GroupState toGroupState(GroupDescriptor descriptor) {
        return GroupState.newBuilder()
                .setGroupId(descriptor.groupId())
                .setNamespace(descriptor.namespace())
                .setConfiguration(descriptor.protocolBytes())
                .build();
    }

    public static GroupDescriptor fromGroupState(GroupState state) {
        return createDescriptor(
                state.getGroupId(), state.getNamespace(), decodeConfiguration(state.getConfiguration()));
    }

    public static String getDisplayName(GroupDescriptor descriptor) {
        return descriptor.isCatalog() ? CATALOG_DISPLAY_NAME : descriptor.getCommittedNamespace();
    }

    public static Route createRoute(ClusterDirectory directory, GroupDescriptor descriptor) {
        Route.Builder route = Route.newBuilder()
                .setNamespace(getDisplayName(descriptor))
                .setGroupId(descriptor.groupId())
                .setEpoch(descriptor.epoch());
        for (String node : descriptor.members()) {
            Member member = directory.findMember(node);
            route.addMembersBuilder().setNode(node).setAddress(member == null ? "" : member.address());
        }
        PrimaryHint hint = directory.findPrimaryHint(descriptor.groupId());
        if (hint != null && hint.epoch() == descriptor.epoch()) {
            route.setView(hint.view()).setPrimary(hint.node());
        } else if (!descriptor.members().isEmpty()) {
            route.setPrimary(descriptor.members().getFirst());
        }
        return route.build();
    }
}
