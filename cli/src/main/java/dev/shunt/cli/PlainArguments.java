package dev.shunt.cli;

import dev.shunt.cli.common.PlainOptions;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives a command the arguments that are valid and spelt out, as in {@code graph --yes --window 5m}.
 * That spares starting picocli, which is left all else, help and mistakes included. See journal/command-start-up.md.
 */
final class PlainArguments {
    private static final Map<String, String> LONG_NAMES = Map.of("-y", "--yes", "-m", "--message");

    private PlainArguments() {}

    /** Empty unless the arguments are plain. The command is then half filled, and of no use. */
    static <C extends PlainOptions> Optional<C> parse(C command, List<String> arguments) {
        var left = new ArrayDeque<>(arguments);
        var given = new HashSet<String>();
        try {
            while (!left.isEmpty()) {
                String option;
                if (left.peek().startsWith("-")) {
                    option = LONG_NAMES.getOrDefault(left.peek(), left.remove());
                } else {
                    require(!LocalPaths.isUrl(left.peek()));
                    option = PlainOptions.PARAMETER;
                }
                require(given.add(option) && command.take(option, () -> plain(left.poll())));
            }
            return Optional.of(command).filter(_ -> given.contains(PlainOptions.PARAMETER));
        } catch (IllegalArgumentException notPlain) {
            return Optional.empty();
        }
    }

    private static String plain(String value) {
        // To picocli, @name stands for the arguments in that file.
        require(value != null && !value.startsWith("-") && !value.startsWith("@"));
        return value;
    }

    private static void require(boolean isPlain) {
        if (!isPlain) {
            throw new IllegalArgumentException("not plain");
        }
    }
}
