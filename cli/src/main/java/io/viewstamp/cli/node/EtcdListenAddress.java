package io.viewstamp.cli.node;

import io.viewstamp.cli.command.Address;
import io.viewstamp.etcd.EtcdOptions;
import picocli.CommandLine.ITypeConverter;

/** A value of --etcd-listen. {@code namespace} is empty for a listener that serves all namespaces. */
record EtcdListenAddress(String namespace, Address address) {
    static final class Converter implements ITypeConverter<EtcdListenAddress> {
        @Override
        public EtcdListenAddress convert(String text) {
            int separatorIndex = text.indexOf('=');
            return new EtcdListenAddress(
                    text.substring(0, Math.max(0, separatorIndex)).strip(),
                    Address.parse(text.substring(separatorIndex + 1)));
        }
    }

    EtcdOptions.Listener toListener() {
        return new EtcdOptions.Listener(address.host(), address.port(), namespace);
    }
}
