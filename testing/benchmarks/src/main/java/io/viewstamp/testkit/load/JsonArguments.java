package io.viewstamp.testkit.load;

import com.fasterxml.jackson.core.JsonProcessingException;

/** Passes a record to a child process as one command-line argument. */
public final class JsonArguments {
    private JsonArguments() {}

    public static String formatArgument(Record value) {
        return GeneratorMain.MAPPER.valueToTree(value).toString();
    }

    public static <T extends Record> T parseArgument(String argument, Class<T> type) {
        try {
            return GeneratorMain.MAPPER.readValue(argument, type);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("argument=" + argument + " is no " + type.getSimpleName(), e);
        }
    }
}
