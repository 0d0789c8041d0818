package io.viewstamp.cli.admin;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The size of a new namespace's group. */
final class ReplicasOption {
    /** Lets the cluster choose. */
    static final int DEFAULT_COUNT = 0;

    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            converter = Converter.class,
            description = "Default: 3, or 1 on a cluster of one node.")
    int count = DEFAULT_COUNT;

    static final class Converter implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            if (!text.equals("3") && !text.equals("5")) {
                throw new TypeConversionException("'" + text + "' is not 3 or 5");
            }
            return Integer.valueOf(text);
        }
    }
}
