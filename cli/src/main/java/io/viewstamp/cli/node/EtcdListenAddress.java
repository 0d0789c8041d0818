package io.viewstamp.cli.node;

import io.viewstamp.cli.command.Parsers;
import io.viewstamp.etcd.EtcdOptions;
import io.viewstamp.protocol.HostAndPort;
import picocli.CommandLine.ITypeConverter;

/** A value of --etcd-listen. {@code namespace} is empty for a listener that serves all namespaces. */
record EtcdListenAddress(String namespace, HostAndPort address) {
    static final class Converter implements ITypeConverter<EtcdListenAddress> {
        @Override
        public EtcdListenAddress convert(String text) {
            int separatorIndex = text.indexOf('=');
            return new EtcdListenAddress(
                    text.substring(0, Math.max(0, separatorIndex)).strip(),
                    Parsers.parseAddress(text.substring(separatorIndex + 1)));
        }
    }

    EtcdOptions.Listener toListener() {
        return new EtcdOptions.Listener(address.host(), address.port(), namespace);
    }
}
