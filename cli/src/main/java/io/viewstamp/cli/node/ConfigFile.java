package io.viewstamp.cli.node;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.OptionSources;
import io.viewstamp.security.ByteOrderMark;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A TOML file whose keys are the names of options, without the leading dashes. */
final class ConfigFile {
    private ConfigFile() {}

    static void applyFile(Path file, OptionSources sources) {
        List<String> validKeys = sources.listOptionNames().stream()
                .map(optionName -> optionName.substring(2))
                .filter(key -> !key.equals("config"))
                .toList();
        for (Map.Entry<String, JsonNode> property : readFile(file).properties()) {
            String source = file + ": key \"" + property.getKey() + "\"";
            if (!validKeys.contains(property.getKey())) {
                throw CommandException.ofUsage(source + " is unknown; valid keys: " + String.join(", ", validKeys));
            }
            sources.applyValue("--" + property.getKey(), formatValue(property.getValue(), source), source);
        }
    }

    private static JsonNode readFile(Path file) {
        try {
            return new TomlMapper().readTree(ByteOrderMark.removeMarks(Files.readString(file)));
        } catch (JacksonException e) {
            String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
            throw CommandException.ofUsage(file + line + ": invalid TOML: " + e.getOriginalMessage());
        } catch (CharacterCodingException e) {
            throw CommandException.ofUsage(file + " is not encoded in UTF-8");
        } catch (IOException e) {
            throw CommandException.ofFile("read", file, e);
        }
    }

    private static String formatValue(JsonNode value, String source) {
        if (value.isObject()) {
            throw CommandException.ofUsage(source + " must not be a table");
        }
        return value.isArray()
                ? value.valueStream()
                        .map(element -> formatValue(element, source))
                        .collect(Collectors.joining(","))
                : value.asText();
    }
}
