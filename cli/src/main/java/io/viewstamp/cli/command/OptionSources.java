package io.viewstamp.cli.command;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Fills options that are absent from the command line with values from the environment or a file. */
public final class OptionSources {
    private final CommandSpec spec;
    private final List<OptionSpec> assigned;

    OptionSources(CommandSpec spec) {
        this.spec = spec;
        this.assigned = new ArrayList<>(spec.commandLine().getParseResult().matchedOptions());
    }

    /** Returns VIEWSTAMP_DATA_DIRECTORY for --data-directory. */
    public static String getVariableName(String optionName) {
        return "VIEWSTAMP_" + optionName.substring(2).toUpperCase(Locale.ROOT).replace('-', '_');
    }

    /** Returns the long names of the command's own options. */
    public List<String> listOptionNames() {
        return spec.options().stream()
                .filter(option -> !option.usageHelp())
                .map(OptionSpec::longestName)
                .toList();
    }

    public boolean isAssigned(String optionName) {
        return assigned.contains(spec.findOption(optionName));
    }

    /** An empty variable counts as unset. */
    public void applyEnvironment(Map<String, String> environment, List<String> optionNames) {
        for (String optionName : optionNames) {
            String variable = getVariableName(optionName);
            String value = environment.getOrDefault(variable, "");
            if (!value.isEmpty()) {
                applyValue(optionName, value, "environment variable " + variable);
            }
        }
    }

    /** Validates the value, and assigns it unless an earlier source has set the option. */
    public void applyValue(String optionName, String value, String sourceDescription) {
        // Parsing into a second instance of the command applies exactly the command line's conversions.
        CommandLine parser = Parsers.configure(new CommandLine(spec.userObject().getClass()));
        parser.getCommandSpec().parser().collectErrors(true);
        for (Exception error : parser.parseArgs(optionName + "=" + value).errors()) {
            if (!(error instanceof CommandLine.MissingParameterException)) {
                throw CommandException.ofUsage(sourceDescription + ": " + error.getMessage());
            }
        }
        if (!isAssigned(optionName)) {
            OptionSpec option = spec.findOption(optionName);
            option.setValue(parser.getCommandSpec().findOption(optionName).getValue());
            assigned.add(option);
        }
    }
}
