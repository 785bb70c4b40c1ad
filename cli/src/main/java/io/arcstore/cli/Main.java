package io.arcstore.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** Entry point of the {@code arcstore} command. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(name = "arcstore", description = "A distributed JSON document store.", mixinStandardHelpOptions = true)
public final class Main implements Runnable {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main()).execute(arguments));
    }

    @Override
    public void run() {
        CommandLine.usage(this, System.out);
    }
}
